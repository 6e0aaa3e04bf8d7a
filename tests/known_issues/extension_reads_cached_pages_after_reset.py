"""Within 1 s of a reset, every query of an open transaction fails.

A transaction of the extension repeats a query that reads only the file's first page. The control uses Hrana.
"""

import sqlite3
import time

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster
from sqlite_support import HranaStream, format_branch_uri, load_extension, open_connection


def main() -> None:
    load_extension()
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "work"})
        cluster.execute_sql("acme", "work", "CREATE TABLE t AS SELECT 1 AS v")
        connection = open_connection(format_branch_uri(cluster, "acme", "work"))
        execute_sql = HranaStream(cluster, "acme", "work").execute_sql if IS_CONTROL else connection.execute
        execute_sql("BEGIN")
        list(execute_sql("SELECT name FROM sqlite_schema"))
        cluster.call_api("POST", "/v1/tenants/acme/branches/work/reset", {"source": "main"})
        time.sleep(2)
        try:
            rows = list(execute_sql("SELECT name FROM sqlite_schema"))
        except (SqlError, sqlite3.Error):
            rows = []
        connection.close()
        check_promise(not rows, f"expected an error 2 s after the reset, got the rows {rows}")


run_script(main)
