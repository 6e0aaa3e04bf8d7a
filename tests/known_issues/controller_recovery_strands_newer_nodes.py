"""A forced recovery of the controller keeps the data of existing tenants readable.

One controller is down while the storage nodes grow from 3 to 9. The other two controllers then lose their disks, and all
three start with --force-recovery. No log or storage node fails. --control adds the storage nodes before the first failure.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes

TENANTS = [f"tenant-{index}" for index in range(40)]
STORAGE_FLAGS = ("--flush-age-ms", "1000", "--sweep-interval-ms", "2000")
RECOVERY_SECONDS = 30


def main() -> None:
    with start_nodes(storage_flags=STORAGE_FLAGS) as cluster:
        for tenant in TENANTS:
            cluster.call_api("POST", "/v1/tenants", {"name": tenant})
            cluster.execute_sql(tenant, "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)")
        *lost_nodes, survivor = cluster.list_nodes("controller")
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        for _ in range(6):
            cluster.add_node("storage", *STORAGE_FLAGS)
        time.sleep(5)
        wait_until(lambda: cluster.get_status()["moving_count"] == 0, 60, "the end of rebalancing")

        cluster.kill_node(survivor)
        for node in lost_nodes:
            cluster.erase_node(node)
        for node in cluster.list_nodes("controller"):
            cluster.start_node(node, "--force-recovery")
        time.sleep(RECOVERY_SECONDS)
        cluster.restart_query_nodes()

        with ThreadPoolExecutor(len(TENANTS)) as pool:
            errors = [result for result in pool.map(lambda tenant: cluster.try_sql(tenant, "SELECT v FROM t"), TENANTS) if result != [[1]]]
        node_count = len(cluster.get_status()["nodes"])
        check_promise(
            not errors,
            f"{len(errors)} of {len(TENANTS)} tenants are unreadable, and {node_count} of {len(cluster.nodes)} nodes are listed: {errors[:1]}",
        )


run_script(main, depends_on_timing=True)
