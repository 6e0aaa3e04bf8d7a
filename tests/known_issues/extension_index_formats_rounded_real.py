"""An indexed query returns every committed row, whichever connector has written it.

The index has the text of round(v) / 7. This needs a system SQLite that formats real numbers differently from the query nodes',
such as 3.40.1. With --control, Hrana stores the rows.
"""

import sqlite3

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from sqlite_support import format_branch_uri, load_extension, open_connection

KEY = "CAST(round({0}) / 7 AS TEXT)"
INSERT = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1000) INSERT INTO t SELECT i FROM n"


def main() -> None:
    load_extension()
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v REAL)", f"CREATE INDEX text_index ON t ({KEY.format('v')})")
        connection = open_connection(format_branch_uri(cluster, "acme"))
        if IS_CONTROL:
            cluster.execute_sql("acme", "main", INSERT)
        else:
            try:
                connection.execute(INSERT)
            except sqlite3.OperationalError:
                return
        lookup = f"SELECT 1 FROM t INDEXED BY text_index WHERE {KEY.format('v')} = {KEY.format('source.v')}"
        [[row_count]] = cluster.execute_sql("acme", "main", f"SELECT count(({lookup})) FROM t AS source NOT INDEXED")
        check_promise(row_count == 1000, f"lookups in the index found {row_count} of 1000 rows")


run_script(main)
