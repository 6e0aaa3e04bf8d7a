"""A refused transaction over a local file and an attached branch commits one of them. Arguments: blob, wal."""

import sqlite3

from clients_support import format_branch_uri, load_extension
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    load_extension()
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE files (body)")
        connection = sqlite3.connect(f"file:{cluster.directory}/local.db", uri=True, isolation_level=None)
        journal_mode = "wal" if "wal" in ARGUMENTS else "delete"
        connection.executescript(f"PRAGMA journal_mode = {journal_mode}; CREATE TABLE state (value); INSERT INTO state VALUES (x'00')")
        connection.execute("ATTACH ? AS branch", [format_branch_uri(cluster, "acme")])
        error_name = None
        try:
            connection.execute("BEGIN")
            # This exceeds SQLite's default cache of 2 MB, so SQLite takes the branch's exclusive lock now.
            connection.execute("INSERT INTO files VALUES (randomblob(3000000))")
            if "blob" in ARGUMENTS and not IS_CONTROL:
                with connection.blobopen("state", "value", 1) as blob:
                    blob.write(b"\x01")
            else:
                if not IS_CONTROL:
                    connection.set_trace_callback(lambda sql: None)
                connection.execute("UPDATE state SET value = x'01'")
            connection.execute("COMMIT")
        except sqlite3.Error as error:
            error_name = error.sqlite_errorname
            connection.rollback()
        [[local_count]] = connection.execute("SELECT count(*) FROM state WHERE value = x'01'")
        [[branch_count]] = cluster.execute_sql("acme", "main", "SELECT count(*) FROM files")
        check_promise(
            local_count == branch_count == (error_name is None),
            f"COMMIT failed with {error_name}, and stored local_count={local_count} and branch_count={branch_count} rows",
        )


run_script(main)
