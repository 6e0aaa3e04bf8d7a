"""An indexed query returns every committed row, whichever connector has written it.

The extension stores real numbers in a column without a type, whose text is indexed. This needs a system SQLite that formats them
differently from the query nodes', such as 3.40.1. With --control, Hrana stores them.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from sqlite_support import format_branch_uri, load_extension, open_connection

INSERT = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1000) INSERT INTO t SELECT i / 7.0 FROM n"


def main() -> None:
    load_extension()
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "CREATE INDEX text_index ON t (CAST(v AS TEXT))")
        if IS_CONTROL:
            cluster.execute_sql("acme", "main", INSERT)
        else:
            open_connection(format_branch_uri(cluster, "acme")).execute(INSERT)
        lookup = "SELECT 1 FROM t INDEXED BY text_index WHERE CAST(v AS TEXT) = CAST(source.v AS TEXT)"
        [[row_count]] = cluster.execute_sql("acme", "main", f"SELECT count(({lookup})) FROM t AS source NOT INDEXED")
        check_promise(row_count == 1000, f"lookups in the index found {row_count} of 1000 rows")


run_script(main)
