"""A query node's failure loses the usage that it has not reported, so `sql_cpu_millis` omits a completed statement.

With --control, the node is killed after its report.
"""

import time

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from isolation_support import create_tenant
from query_node_support import restart_query_node

QUERY = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 50000) SELECT count(*) FROM n"
# A report can fall between the statement's start and the kill.
ATTEMPT_COUNT = 8
REPORT_SECONDS = 2


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        for attempt_index in range(ATTEMPT_COUNT):
            tenant = f"acme{attempt_index}"
            cluster.execute_sql(tenant, "main", QUERY, token=create_tenant(cluster, tenant))
            time.sleep(REPORT_SECONDS if IS_CONTROL else 0)
            restart_query_node(cluster)
            time.sleep(0 if IS_CONTROL else REPORT_SECONDS)
            usage = cluster.call_api("GET", f"/v1/tenants/{tenant}/usage")
            check_promise(usage["sql_cpu_millis"] > 0, "the usage has sql_cpu_millis=0 after a query of 50,000 rows")


run_script(main)
