"""A blocked writer of the extension gets SQLITE_BUSY when its busy timeout ends.

The second writer attaches the branch. With --control, it opens the branch as its main database.
"""

import sqlite3
import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from sqlite_support import format_branch_uri, load_extension, open_connection

BUSY_TIMEOUT_SECONDS = 0.1


def execute_and_get_result_code(connection: sqlite3.Connection, sql: str) -> str:
    try:
        connection.execute(sql)
    except sqlite3.Error as error:
        return error.sqlite_errorname
    return "SQLITE_OK"


def main() -> None:
    load_extension()
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE events (writer)")
        uri = format_branch_uri(cluster, "acme")
        first_writer = open_connection(uri)
        second_writer = open_connection(uri if IS_CONTROL else "file::memory:", timeout=BUSY_TIMEOUT_SECONDS)
        if not IS_CONTROL:
            second_writer.execute("ATTACH ? AS branch", [uri])

        first_writer.execute("BEGIN IMMEDIATE")
        first_writer.execute("INSERT INTO events VALUES ('first')")
        start_time = time.monotonic()
        insert_code = execute_and_get_result_code(second_writer, "INSERT INTO events VALUES ('second')")
        elapsed_seconds = time.monotonic() - start_time
        commit_code = execute_and_get_result_code(first_writer, "COMMIT")
        check_promise(
            (insert_code, commit_code) == ("SQLITE_BUSY", "SQLITE_OK"),
            f"with timeout={BUSY_TIMEOUT_SECONDS} s, the blocked INSERT returned {insert_code} after {elapsed_seconds:.1f} s, "
            f"expected SQLITE_BUSY; the lock holder's COMMIT returned {commit_code}, expected SQLITE_OK",
        )


run_script(main, depends_on_timing=True)
