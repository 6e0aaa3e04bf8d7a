"""After a failed RELEASE through the extension and ROLLBACK TO an inner savepoint, a second RELEASE succeeds without the earlier row.

With --control, there is no ROLLBACK TO.
"""

import sqlite3
from contextlib import suppress

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from sqlite_support import format_branch_uri, load_extension, open_connection


def main() -> None:
    load_extension()
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme", "quota": {"max_storage_bytes": 300_000}})
        connection = open_connection(format_branch_uri(cluster, "acme"))
        for sql in "CREATE TABLE orders (id)", "SAVEPOINT batch", "INSERT INTO orders VALUES (1)", "SAVEPOINT attachment":
            connection.execute(sql)
        connection.execute("INSERT INTO orders VALUES (randomblob(1000000))")
        with suppress(sqlite3.OperationalError):
            connection.execute("RELEASE batch")
            raise RuntimeError("RELEASE succeeded above max_storage_bytes")
        try:
            if not IS_CONTROL:
                connection.execute("ROLLBACK TO attachment")
            connection.execute("RELEASE batch")
        except sqlite3.OperationalError:
            return
        rows = cluster.execute_sql("acme", "main", "SELECT * FROM orders")
        check_promise(rows == [[1]], f"RELEASE succeeded, but the branch has {rows=}")


run_script(main)
