"""A pragma that fails with SQLITE_MISUSE is not applied.

A Python script that disables foreign_keys raises, and the program calls rollback(). Its next transaction must enforce the constraints.
The control omits the script.
"""

from contextlib import suppress

import libsql
from harness import IS_CONTROL, check_promise, run_script, start_cluster

SCHEMA = [
    "CREATE TABLE users (id INTEGER PRIMARY KEY)",
    "CREATE TABLE cards (user_id REFERENCES users ON DELETE CASCADE)",
    "INSERT INTO users VALUES (1)",
    "INSERT INTO cards VALUES (1)",
]


def main() -> None:
    with start_cluster("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1") as cluster:
        token = cluster.call_api("POST", "/v1/tenants", {"name": "bank"})["token"]
        cluster.execute_sql("bank", "main", *SCHEMA)
        connection = libsql.connect(cluster.url.rstrip("/") + "/db/bank/main/", auth_token=token)
        if not IS_CONTROL:
            try:
                connection.cursor().executescript("PRAGMA foreign_keys = OFF;")
                raise RuntimeError("the script was not refused")
            except ValueError as error:
                assert "would have no effect" in str(error), error
                connection.rollback()
        connection.execute("DELETE FROM users WHERE id = 1")
        with suppress(ValueError):
            connection.execute("INSERT INTO cards VALUES (99)")
        connection.commit()
        rows = cluster.execute_sql("bank", "main", "SELECT user_id FROM cards")
        check_promise(rows == [], f"expected no orphan rows, got {rows}")


run_script(main)
