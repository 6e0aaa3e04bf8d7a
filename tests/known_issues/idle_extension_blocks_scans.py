"""Readers never wait.

Two other tenants' open transactions hold half of the node's SQL memory. One extension client scans a table and stays idle in its read
transaction. A Hrana client of the same tenant then scans 1 MB. --control commits the extension's transaction first.
"""

import sqlite3
import time

from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster
from sqlite_support import format_branch_uri, load_extension

TABLE_COUNT = 8
MAX_SCAN_SECONDS = 5
NUMBERS = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1500)"


def format_scan(table_index: int) -> str:
    return f"SELECT count(v) FROM t{table_index} WHERE rowid <= 300"


def begin_hrana_scan(cluster: Cluster, tenant: str, table_index: int) -> None:
    requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in ["BEGIN", format_scan(table_index)]]
    response = cluster.call_api("POST", f"/db/{tenant}/main/v3/pipeline", {"requests": requests})
    assert response["results"][1]["type"] == "ok", response


def main() -> None:
    load_extension()
    with start_cluster("--query-nodes", "2", "--memory-budget", "256MiB") as cluster:
        for tenant in ["acme", "other-1", "other-2"]:
            cluster.call_api("POST", "/v1/tenants", {"name": tenant})
            for index in range(TABLE_COUNT):
                cluster.execute_sql(
                    tenant, "main", f"CREATE TABLE t{index} AS {NUMBERS} SELECT zeroblob(3000) v FROM n", url=cluster.query_urls[1]
                )
        for index in range(6):
            for tenant in ["other-1", "other-2"]:
                begin_hrana_scan(cluster, tenant, index)
        connection = sqlite3.connect(format_branch_uri(cluster, "acme"), uri=True, isolation_level=None)
        connection.execute("BEGIN")
        connection.execute(format_scan(0)).fetchall()
        if IS_CONTROL:
            connection.execute("COMMIT")
        durations = []
        for index in [2, 4]:
            start = time.monotonic()
            assert cluster.execute_sql("acme", "main", format_scan(index)) == [[300]]
            durations.append(round(time.monotonic() - start, 2))
        print(f"scan durations in seconds: {durations}")
        check_promise(max(durations) < MAX_SCAN_SECONDS, f"scans of 300 rows took {durations} s beside an idle reader")


run_script(main, depends_on_timing=True)
