"""PRAGMA pagefork_lsn returns the position at its preparation, so a fork at that position lacks the last commit."""

import ctypes

from clients_support import format_branch_uri, load_extension
from harness import IS_CONTROL, check_promise, run_script, start_cluster

OPEN_READWRITE_URI, SQLITE_ROW = 0x42, 100


def main() -> None:
    load_extension()
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE orders (id)")
        library, database, statement = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p(), ctypes.c_void_p()
        assert library.sqlite3_open_v2(format_branch_uri(cluster, "acme").encode(), ctypes.byref(database), OPEN_READWRITE_URI, None) == 0
        steps = [
            lambda: library.sqlite3_prepare_v2(database, b"PRAGMA pagefork_lsn", -1, ctypes.byref(statement), None),
            lambda: library.sqlite3_exec(database, b"INSERT INTO orders VALUES (1)", None, None, None),
        ]
        assert not any(step() for step in (steps[::-1] if IS_CONTROL else steps))
        assert library.sqlite3_step(statement) == SQLITE_ROW
        lsn = library.sqlite3_column_int(statement, 0)
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "fork", "lsn": lsn})
        rows = cluster.execute_sql("acme", "fork", "SELECT id FROM orders")
        check_promise(rows == [[1]], f"after the INSERT the pragma returned lsn={lsn}, where a fork has rows={rows}")


run_script(main)
