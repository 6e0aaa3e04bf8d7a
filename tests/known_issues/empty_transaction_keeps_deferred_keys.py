"""COMMIT and ROLLBACK reset PRAGMA defer_foreign_keys, as in SQLite.

A session sets the pragma, and runs a transaction that turns out to be empty. Its next transaction deletes a parent
row that ON DELETE RESTRICT protects, and inserts it again. In the control, the first transaction has a query.
"""

import sqlite3

from commits_support import HranaStream
from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster

STATEMENTS = [
    "PRAGMA foreign_keys = ON",
    "CREATE TABLE users (id INTEGER PRIMARY KEY, name)",
    "CREATE TABLE orders (user_id REFERENCES users ON DELETE RESTRICT)",
    "INSERT INTO users VALUES (1, 'first')",
    "INSERT INTO orders VALUES (1)",
    "PRAGMA defer_foreign_keys = ON",
    "BEGIN",
    *(["SELECT * FROM users"] if IS_CONTROL else []),
    "COMMIT",
    "BEGIN",
    "DELETE FROM users",
    "INSERT OR IGNORE INTO users VALUES (1, 'second')",
    "COMMIT",
    "SELECT name FROM users",
]


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        stream, connection = HranaStream(cluster, "acme"), sqlite3.connect(":memory:", isolation_level=None)
        results = []
        for execute_sql in (lambda sql: [list(row) for row in connection.execute(sql)], stream.execute_sql):
            failed_statements, rows = [], []
            for sql in STATEMENTS:
                try:
                    rows = execute_sql(sql)
                except (SqlError, sqlite3.Error):
                    failed_statements.append(sql)
            results.append({"failed_statements": failed_statements, "rows": rows})
        check_promise(results[0] == results[1], f"a local database gives {results[0]}, and the branch {results[1]}")


run_script(main)
