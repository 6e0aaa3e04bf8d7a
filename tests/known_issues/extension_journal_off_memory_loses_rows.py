"""If a branch's commit fails, an in-memory database rolls back in any journal mode.

The in-memory database has journal_mode = OFF, and MEMORY in the control.
"""

import sqlite3

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from sqlite_support import format_branch_uri, load_extension, open_connection


def main() -> None:
    load_extension()
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE orders (v)")
        cluster.call_api("PATCH", "/v1/tenants/acme", {"quota": {"max_storage_bytes": 1}})
        connection = open_connection(":memory:")
        connection.executescript(
            f"PRAGMA journal_mode = {'MEMORY' if IS_CONTROL else 'OFF'}; CREATE TABLE queue AS SELECT randomblob(20000) AS v"
        )
        connection.execute("ATTACH ? AS branch", [format_branch_uri(cluster, "acme")])
        try:
            connection.executescript("BEGIN; INSERT INTO orders SELECT v FROM queue; DELETE FROM queue; COMMIT")
            raise RuntimeError("the commit exceeded max_storage_bytes")
        except sqlite3.Error:
            connection.rollback()
        [row_count] = connection.execute("SELECT count(*) FROM queue").fetchone()
        check_promise(row_count == 1, f"expected the queue to keep its row, got row_count={row_count}")


run_script(main)
