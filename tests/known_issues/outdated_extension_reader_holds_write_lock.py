"""A transaction of the extension that only gets SQLITE_BUSY holds the branch's write lock while it retries."""

import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from clients_support import connect_extension
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster, ThreadPoolExecutor() as executor:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE jobs (id)", "INSERT INTO jobs VALUES (1), (2), (3)")
        connection = connect_extension(cluster, "acme")
        cursor = connection.execute("SELECT id FROM jobs")
        cluster.execute_sql("acme", "main", "INSERT INTO jobs VALUES (4)")
        other_writer = None
        while not (other_writer and other_writer.done()):
            with suppress(sqlite3.OperationalError):
                connection.execute("SELECT count(*) FROM jobs" if IS_CONTROL else "DELETE FROM jobs WHERE id = 1")
            other_writer = other_writer or executor.submit(cluster.execute_sql, "acme", "main", "INSERT INTO jobs VALUES (5)")
            time.sleep(0.05)
        cursor.close()
        check_promise(
            other_writer.exception() is None, f"no write transaction was open, and another client's INSERT got {other_writer.exception()}"
        )


run_script(main)
