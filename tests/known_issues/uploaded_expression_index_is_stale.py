"""A PUT refuses a file whose expression index has other values than the query node computes, or finds its rows.

Editing the schema substitutes for a function that differs between versions of SQLite. The control does not edit it.
"""

import sqlite3
from contextlib import closing

from harness import IS_CONTROL, check_promise, run_script, start_cluster

SCRIPT = f"""
CREATE TABLE items AS SELECT -1 AS value;
CREATE INDEX items_by_value ON items ({"abs" if IS_CONTROL else "round"}(value));
PRAGMA writable_schema = on;
UPDATE sqlite_schema SET sql = replace(sql, 'round', 'abs');
"""


def main() -> None:
    with start_cluster() as cluster:
        path = cluster.directory / "app.db"
        with closing(sqlite3.connect(path)) as connection:
            connection.executescript(SCRIPT)
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        status, _ = cluster.send_request("PUT", "/v1/tenants/acme/branches/main/database", path.read_bytes())
        if IS_CONTROL or status != 400:
            rows = cluster.execute_sql("acme", "main", "SELECT value FROM items WHERE abs(value) = 1")
            check_promise(rows == [[-1]], f"expected the row -1, got {rows}")


run_script(main)
