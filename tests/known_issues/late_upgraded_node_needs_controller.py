"""With all controllers down, nodes with their data restart and tenants read and commit.

The cluster is upgraded from the first release while one query node is down. The controllers then fail, and that node starts with the
new release. --control starts it once before the controllers fail.
"""

import time

import node_cluster
from harness import BINARY, FIRST_RELEASE_BINARY, IS_CONTROL, check_promise, run_script, wait_until

node_cluster.BINARY = FIRST_RELEASE_BINARY


def main() -> None:
    with node_cluster.start_nodes("--partitions", "1", query_count=2) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)")
        late_node = cluster.list_nodes("query")[1]
        for node in reversed(cluster.nodes):
            cluster.kill_node(node)
            node["command"][0] = cluster.binary = BINARY
        for node in cluster.nodes:
            if IS_CONTROL or node is not late_node:
                cluster.start_node(node)
        wait_until(lambda: cluster.try_sql("acme", "SELECT v FROM t") == [[1]], 60, "the upgrade")
        time.sleep(8)
        for node in late_node, *cluster.list_nodes("controller"):
            cluster.kill_node(node)
        cluster.start_node(late_node)
        time.sleep(15)
        results = [cluster.try_sql("acme", "SELECT v FROM t", url=url) for url in cluster.query_urls]
        check_promise(results == [[[1]]] * 2, f"the two query nodes return {results}")


run_script(main, depends_on_timing=True)
