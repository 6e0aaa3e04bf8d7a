"""`tenant sessions` lists each open SQLite session, lock holders first.

A connection of the loadable extension holds the write lock. With --control a Hrana stream does.
"""

import _sqlite3
import ctypes
import sqlite3

from access_support import create_tenant
from harness import EXTENSION, IS_CONTROL, SqlError, check_promise, run_script, start_cluster


def load_extension() -> None:
    """Works in a build of Python without enable_load_extension."""
    library, database = ctypes.CDLL(getattr(_sqlite3, "__file__", None)), ctypes.c_void_p()
    library.sqlite3_open(b":memory:", ctypes.byref(database))
    library.sqlite3_enable_load_extension(database, 1)
    assert library.sqlite3_load_extension(database, str(EXTENSION).encode(), None, None) == 0


def main() -> None:
    with start_cluster() as cluster:
        token = create_tenant(cluster, "acme")
        cluster.execute_sql("acme", "main", "CREATE TABLE orders (id)")
        if IS_CONTROL:
            cluster.call_api("POST", "/db/acme/main/v3/pipeline", {"requests": [{"type": "execute", "stmt": {"sql": "BEGIN IMMEDIATE"}}]})
        else:
            load_extension()
            connection = sqlite3.connect(f"file:{cluster.url}/db/acme/main/?vfs=pagefork&token={token}", uri=True, isolation_level=None)
            connection.execute("BEGIN IMMEDIATE")
        try:
            cluster.execute_sql("acme", "main", "PRAGMA busy_timeout = 500", "INSERT INTO orders VALUES (1)")
            raise RuntimeError("the session does not hold the write lock")
        except SqlError as error:
            assert error.code == "SQLITE_BUSY", error
        sessions = cluster.call_api("GET", "/v1/tenants/acme/sessions", token=token)["sessions"]
        check_promise(any(session["holds_write_lock"] for session in sessions), f"writers get SQLITE_BUSY, but sessions={sessions}")


run_script(main)
