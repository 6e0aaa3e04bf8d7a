"""Heavy tenants leave SQL memory to the others, and a node recovers when their load ends.

Two tenants query a pair of FTS5 tables whose content views refer to each other. Both tenants are then purged, and a third
runs a statement that worked before. With --control only one view refers to the other table.
"""

import time

from harness import IS_CONTROL, Cluster, SqlError, check_promise, run_script, start_cluster
from isolation_support import create_tenant

PROBE = "SELECT length(randomblob(16000000))"
MAX_REQUEST_COUNT = 3000


def create_schema(cluster: Cluster, tenant: str) -> None:
    for name in "fg":
        cluster.execute_sql(
            tenant,
            "main",
            f"CREATE VIRTUAL TABLE {name} USING fts5(a, content={name}_source)",
            f"INSERT INTO {name} (rowid, a) VALUES (1, 'w')",
        )
    cluster.execute_sql(
        tenant,
        "main",
        "CREATE VIEW f_source AS SELECT rowid AS rowid, 'w' AS a FROM g('w')",
        "CREATE VIEW g_source AS SELECT " + ("1 AS rowid, 'w' AS a" if IS_CONTROL else "rowid AS rowid, 'w' AS a FROM f('w')"),
    )


def main() -> None:
    with start_cluster("--memory-budget", "1GiB") as cluster:
        create_tenant(cluster, "quiet")
        expected_rows = cluster.execute_sql("quiet", "main", PROBE)
        for tenant in ["first", "second"]:
            token = create_tenant(cluster, tenant)
            create_schema(cluster, tenant)
            for request_count in range(MAX_REQUEST_COUNT):
                try:
                    # The temporary table makes the node close the connection instead of pooling it.
                    cluster.execute_sql(
                        tenant, "main", "CREATE TEMP TABLE scratch (v)", "SELECT a FROM f('w')", "SELECT a FROM g('w')", token=token
                    )
                except SqlError as error:
                    print(f"tenant {tenant}, after {request_count} sequential requests: {str(error)[-110:]}")
                    break
            cluster.call_api("DELETE", f"/v1/tenants/{tenant}?purge=true")
        time.sleep(30)
        try:
            result = cluster.execute_sql("quiet", "main", PROBE)
        except SqlError as error:
            result = error
        check_promise(
            result == expected_rows,
            f"30 s after both tenants were purged, on an idle node, another tenant's 16 MB statement gave: {result}",
        )


run_script(main, depends_on_timing=True)
