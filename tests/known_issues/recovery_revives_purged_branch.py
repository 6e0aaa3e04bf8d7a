"""A read returns the data of its position or fails, also after a forced recovery.

One log node is down while a branch is purged and its pages are collected. The other two log nodes then lose their disks, and all
three start with --force-recovery. The copy is far younger than the retention. --control does not purge the branch.
With the argument `old_copy`, the branch is overwritten instead of purged, and the survivor is older than the retention.
"""

import time

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes

IS_OLD_COPY = "old_copy" in ARGUMENTS
ROW_COUNT = 2000
QUERY = "SELECT version, count(*) FROM t GROUP BY version"


def main() -> None:
    with start_nodes(storage_flags=("--flush-age-ms", "1000", "--sweep-interval-ms", "2000")) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"} | ({"retention_seconds": 1} if IS_OLD_COPY else {}))
        numbers = f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {ROW_COUNT})"
        cluster.execute_sql(
            "acme", "main", "CREATE TABLE t (version, body)", f"{numbers} INSERT INTO t SELECT 'old', randomblob(3000) FROM n"
        )
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "staging"})
        cluster.execute_sql("acme", "staging", "UPDATE t SET version = 'new', body = randomblob(3000)")
        time.sleep(4)
        *lost_nodes, survivor = cluster.list_nodes("log")
        cluster.kill_node(survivor)
        time.sleep(2)
        if IS_OLD_COPY and not IS_CONTROL:
            cluster.execute_sql("acme", "staging", "UPDATE t SET body = randomblob(3000)")
        elif not IS_CONTROL:
            cluster.call_api("DELETE", "/v1/tenants/acme/branches/staging?purge=true")
        time.sleep(25)
        for node in lost_nodes:
            cluster.erase_node(node)
        for node in cluster.list_nodes("log"):
            cluster.start_node(node, "--force-recovery")
        cluster.restart_query_nodes()
        wait_until(lambda: cluster.try_sql("acme", QUERY) == [["old", ROW_COUNT]], 60, "the recovery of main")
        # New garbage makes the storage nodes rewrite the segment.
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "job"})
        cluster.execute_sql("acme", "job", "UPDATE t SET body = randomblob(3000)")
        time.sleep(3)
        cluster.call_api("DELETE", "/v1/tenants/acme/branches/job?purge=true")
        for round_index in range(12):
            result = cluster.try_sql("acme", QUERY, branch="staging")
            print(f"round {round_index}: staging returns {result}")
            check_promise(
                isinstance(result, str) or result == [["new", ROW_COUNT]],
                f"expected an error or {ROW_COUNT} new rows on staging, got {result}",
            )
            time.sleep(3)


run_script(main, depends_on_timing=True)
