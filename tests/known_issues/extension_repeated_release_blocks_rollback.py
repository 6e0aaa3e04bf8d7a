"""After a failed RELEASE through the extension is repeated while a cursor is open, ROLLBACK gets SQLITE_INTERRUPT.

The program has replaced the extension's progress handler in between. With --control, the cursor is closed before ROLLBACK.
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
        connection.execute("CREATE TABLE orders AS VALUES (1), (2), (3)")
        cursor = connection.execute("SELECT * FROM orders")
        connection.execute("SAVEPOINT batch")
        connection.execute("INSERT INTO orders VALUES (randomblob(1000000))")
        with suppress(sqlite3.OperationalError):
            connection.execute("RELEASE batch")
            raise RuntimeError("RELEASE succeeded above max_storage_bytes")
        connection.set_progress_handler(lambda: 0, 1000)
        with suppress(sqlite3.OperationalError):
            connection.execute("RELEASE batch")
        if IS_CONTROL:
            cursor.close()
        with suppress(sqlite3.OperationalError):
            connection.execute("ROLLBACK")
        check_promise(not connection.in_transaction, "ROLLBACK did not end the transaction")


run_script(main)
