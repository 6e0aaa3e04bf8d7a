"""With Debian's SQLite, the extension cannot read a table that has an indexed STORED column, even without that index.

With --control, the table has no index.
"""

import sqlite3

from backup_support import SINGLE_NODES
from clients_support import connect_extension
from harness import IS_CONTROL, Violation, run_script, start_cluster


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        create_table = "CREATE TABLE orders (cents INTEGER, quantity INTEGER, total INTEGER AS (cents * quantity) STORED)"
        cluster.execute_sql("acme", "main", create_table, "INSERT INTO orders VALUES (250, 2)")
        if not IS_CONTROL:
            cluster.execute_sql("acme", "main", "CREATE INDEX by_total ON orders (total)")
        connection = connect_extension(cluster, "acme")
        try:
            assert connection.execute("SELECT cents FROM orders NOT INDEXED").fetchall() == [(250,)]
        except sqlite3.OperationalError as error:
            raise Violation(f"a read that needs no index fails: {error}") from error


run_script(main)
