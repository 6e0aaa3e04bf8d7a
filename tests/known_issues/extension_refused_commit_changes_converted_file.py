"""A local file keeps its half of a refused transaction, if another connection switches it to WAL mode after the branch's cache spill.

With --control, the switch precedes the transaction.
"""

import sqlite3
import tempfile
from contextlib import closing, suppress

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from sqlite_support import format_branch_uri, load_extension, open_connection


def enable_wal(uri: str) -> None:
    with closing(open_connection(uri)) as connection:
        connection.execute("PRAGMA journal_mode = wal").fetchall()


def main() -> None:
    load_extension()
    with start_cluster(*SINGLE_NODES) as cluster, tempfile.TemporaryDirectory() as directory:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE files (body)")
        uri = f"file:{directory}/local.db"
        connection = open_connection(uri)
        connection.execute("CREATE TABLE state AS SELECT x'00' AS value")
        connection.execute("ATTACH ? AS branch", [format_branch_uri(cluster, "acme")])
        if IS_CONTROL:
            enable_wal(uri)
        connection.executescript("BEGIN; INSERT INTO branch.files VALUES (randomblob(3000000))")
        enable_wal(uri)
        with connection.blobopen("state", "value", 1) as blob:
            blob.write(b"1")
        with suppress(sqlite3.Error):
            connection.commit()
            raise RuntimeError("the commit of two persistent databases succeeded")
        [value] = connection.execute("SELECT value FROM state").fetchone()
        connection.close()
        check_promise(value == bytes(1), f"the refused commit stored value={value!r} in the local file")


run_script(main)
