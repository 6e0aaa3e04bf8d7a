"""After a reboot with one machine absent, no request error and no line of the status names the member that the groups wait for.

Each machine has a controller and a log node. With --control, only the log nodes fail. Needs root.
"""

import time

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes

# Exceeds the lease of a query node's token keys.
KEY_LEASE_WAIT_SECONDS = 8


def main() -> None:
    with start_nodes() as cluster:
        token = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        cluster.execute_sql("acme", "main", "CREATE TABLE orders (id)", token=token)
        absent_addresses = []
        for role in ["log"] if IS_CONTROL else ["log", "controller"]:
            *rebooted_nodes, absent_node = cluster.list_nodes(role)
            absent_addresses.append(absent_node["address"])
            for node in cluster.list_nodes(role):
                cluster.power_off_node(node)
            for node in rebooted_nodes:
                cluster.start_node(node)
        time.sleep(KEY_LEASE_WAIT_SECONDS)
        messages = [
            cluster.try_sql("acme", "SELECT * FROM orders", token=token),
            cluster.send_request("GET", "/v1/tenants/acme/branches", token=token),
            cluster.send_request("GET", "/v1/tenants"),
            cluster.get_status()["problems"],
        ]
        check_promise(
            any(address in str(messages) for address in absent_addresses),
            f"no message names absent_addresses={absent_addresses}: {messages}",
        )


run_script(main)
