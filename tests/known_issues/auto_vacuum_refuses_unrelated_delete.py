"""The extension writes to a table that has no version-dependent index.

Another table has such an index, and auto_vacuum is full. With --control, auto_vacuum is none.
"""

import sqlite3
from functools import partial

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from sqlite_support import format_branch_uri, load_extension, open_connection

NUMBERS = "WITH RECURSIVE n(i) AS (VALUES (0) UNION ALL SELECT i + 1 FROM n WHERE i + 1 < 5000)"


def main() -> None:
    load_extension()
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        execute_sql = partial(cluster.execute_sql, "acme", "main")
        execute_sql(f"PRAGMA auto_vacuum = {'none' if IS_CONTROL else 'full'}", "CREATE TABLE logs (content)")
        execute_sql("CREATE TABLE items (price REAL)", "CREATE INDEX price_index ON items (round(price, 2))")
        execute_sql(f"{NUMBERS} INSERT INTO logs SELECT zeroblob(200) FROM n", f"{NUMBERS} INSERT INTO items SELECT i / 1000.0 FROM n")
        connection = open_connection(format_branch_uri(cluster, "acme"))
        try:
            connection.execute("DELETE FROM logs WHERE rowid < 1000")
        except sqlite3.OperationalError as error:
            check_promise(False, f"DELETE FROM logs failed: {error}; {connection.execute('PRAGMA pagefork_error').fetchone()}")


run_script(main)
