"""A query node that reaches the log and every storage node serves reads without the controllers.

One query node is cut off from the controllers only, while the storage nodes grow from 3 to 9.
--control cuts it off after the new nodes have joined.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import NodeCluster, start_nodes

TENANTS = [f"tenant-{index}" for index in range(40)]
STORAGE_FLAGS = ("--flush-age-ms", "1000")


def isolate_query_node(cluster: NodeCluster) -> None:
    for controller in cluster.list_nodes("controller"):
        cluster.cut_link(cluster.list_nodes("query")[1], controller)


def add_storage_nodes(cluster: NodeCluster) -> None:
    for _ in range(6):
        cluster.add_node("storage", *STORAGE_FLAGS)
    time.sleep(5)


def main() -> None:
    with start_nodes(query_count=2, storage_flags=STORAGE_FLAGS) as cluster:
        tokens = {tenant: cluster.call_api("POST", "/v1/tenants", {"name": tenant})["token"] for tenant in TENANTS}
        for tenant in TENANTS:
            cluster.execute_sql(tenant, "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)")
        for run_step in [add_storage_nodes, isolate_query_node] if IS_CONTROL else [isolate_query_node, add_storage_nodes]:
            run_step(cluster)
        wait_until(lambda: cluster.get_status()["moving_count"] == 0, 60, "the end of rebalancing")

        url = cluster.query_urls[1]
        with ThreadPoolExecutor(len(TENANTS)) as pool:
            results = pool.map(lambda tenant: cluster.try_sql(tenant, "SELECT v FROM t", url=url, token=tokens[tenant]), TENANTS)
        errors = [result for result in results if result != [[1]]]
        check_promise(
            not errors, f"{len(errors)} of {len(TENANTS)} tenants are unreadable (/healthz passes: {cluster.is_serving(url)}): {errors[:1]}"
        )


run_script(main, depends_on_timing=True)
