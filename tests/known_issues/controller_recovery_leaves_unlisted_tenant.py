"""A forced recovery of the controllers loses a tenant's creation. The tenant still serves its data, but cannot be listed or purged.

Needs root. With --control, the surviving controller has the creation.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes

RECONCILIATION_SECONDS = 3


def main() -> None:
    with start_nodes("--log-replicas", "1", "--storage-replicas", "1", log_count=1, storage_count=1) as cluster:
        leader = cluster.find_leader(0)
        survivor = next(node for node in cluster.list_nodes("controller") if node is not leader)
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        token = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        cluster.execute_sql("acme", "main", "CREATE TABLE items AS SELECT 1 AS id")
        for node in cluster.list_nodes("controller"):
            (cluster.kill_node if node is survivor else cluster.erase_node)(node)
        for node in cluster.list_nodes("controller"):
            cluster.start_node(node, "--force-recovery")
        wait_until(lambda: cluster.send_request("GET", "/v1/tenants")[0] == 200, 90, "the recovery")
        time.sleep(RECONCILIATION_SECONDS)

        rows = cluster.try_sql("acme", "SELECT id FROM items", token=token)
        status, response = cluster.send_request("DELETE", "/v1/tenants/acme?purge=true")
        check_promise(status != 404 or rows != [[1]], f"the tenant's token reads rows={rows}, but its purge returns {status}: {response}")


run_script(main)
