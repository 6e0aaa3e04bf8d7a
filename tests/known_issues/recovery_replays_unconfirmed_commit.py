"""After a forced recovery, a branch that no lost entry wrote is readable at its surviving head.

The log leader fails right after a commit, before it has confirmed that commit's LSN. The tenant then shortens its retention, the other
log nodes lose their disks, and all three start with --force-recovery. With --control, the leader fails a second later.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes

QUERY = "SELECT version, count(*) FROM t GROUP BY version"


def main() -> None:
    with start_nodes("--partitions", "1", controller_count=1) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        numbers = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 100)"
        cluster.execute_sql("acme", "main", "CREATE TABLE t (version, body)", f"{numbers} INSERT INTO t SELECT 1, randomblob(3000) FROM n")
        survivor = cluster.wait_for_preferred_leader(cluster.get_status()["partitions"][0]["id"])
        time.sleep(25)
        # The first commit is confirmed at once, and the second after the confirmation interval.
        cluster.execute_sql("acme", "main", "CREATE TABLE other (v)")
        cluster.execute_sql("acme", "main", "UPDATE t SET version = 2, body = randomblob(3000)")
        time.sleep(1 if IS_CONTROL else 0)
        cluster.kill_node(survivor)
        wait_until(lambda: cluster.try_sql("acme", QUERY) == [[2, 100]], 30, "a read through the next leader")
        cluster.call_api("PATCH", "/v1/tenants/acme", {"retention_seconds": 1})
        time.sleep(40)
        for node in cluster.list_nodes("log"):
            if node is not survivor:
                cluster.erase_node(node)
        for node in cluster.list_nodes("log"):
            cluster.start_node(node, "--force-recovery")
        wait_until(lambda: "forcing recovery" in survivor["log_file"].read_text(), 60, "the forced recovery")
        time.sleep(8)
        cluster.restart_query_nodes()
        result = cluster.try_sql("acme", QUERY)
        check_promise(result == [[2, 100]], f"expected [[2, 100]], got {result}")


run_script(main, depends_on_timing=True)
