"""Requests succeed during a one-way partition of one log node.

A firewall rule blocks the connections to the log leader's port, and the leader's own outgoing connections still work. It keeps its
leadership, so nobody can use the partition. The control blocks both directions. Requires root.
"""

import time

from harness import IS_CONTROL, SqlError, check_promise, run_script
from network_cluster import start_network_cluster


def main() -> None:
    with start_network_cluster(query_count=1) as (network, client):
        token = client.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        client.execute_sql("acme", "main", "CREATE TABLE t (v)")
        leader = network.find_log_leader(client, "acme")
        links = [(node, leader) for node in network.nodes if node is not leader]
        if IS_CONTROL:
            links += [(leader, node) for node, _ in links]
        network.cut_links(links, mode="connections")

        start_time, errors = time.monotonic(), []
        for _ in range(6):
            try:
                client.execute_sql("acme", "main", "INSERT INTO t VALUES (1)", token=token)
                print(f"a commit succeeded {time.monotonic() - start_time:.1f} s after the cut")
                return
            except SqlError as error:
                errors.append(str(error))
        elapsed_seconds, status = time.monotonic() - start_time, network.get_status()
        check_promise(False, f"all {len(errors)} requests in {elapsed_seconds:.0f} s failed: {errors[-1]}; problems={status['problems']}")


run_script(main, depends_on_timing=True)
