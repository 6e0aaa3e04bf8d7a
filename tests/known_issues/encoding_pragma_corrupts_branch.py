"""PRAGMA encoding at the start of a session has no effect on an existing database.

A UTF-16 branch has had all of its tables dropped. A new session runs a transaction that begins with
PRAGMA encoding = 'UTF-8'. The trigger is another session's earlier read of the schema, which the control leaves out.
"""

import sqlite3

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster

SESSIONS = [
    ["PRAGMA encoding = 'UTF-16'", "CREATE TABLE old (v)", "DROP TABLE old"],
    ["SELECT name FROM sqlite_schema"],
    ["BEGIN", "PRAGMA encoding = 'UTF-8'", "CREATE TABLE users (name)", "INSERT INTO users VALUES ('Ada')", "COMMIT"],
]


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster:
        for statements in SESSIONS:
            sqlite3.connect(cluster.directory / "reference.db").executescript(";".join(statements))
        assert sqlite3.connect(cluster.directory / "reference.db").execute("SELECT name FROM users").fetchall() == [("Ada",)]

        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        first_url, second_url = cluster.query_urls
        cluster.execute_sql("acme", "main", *SESSIONS[0], url=first_url)
        for statements in SESSIONS[2 if IS_CONTROL else 1 :]:
            cluster.execute_sql("acme", "main", *statements, url=second_url)
        try:
            rows = cluster.execute_sql("acme", "main", "SELECT name FROM users", url=first_url)
        except SqlError as error:
            rows = str(error)
        check_promise(rows == [["Ada"]], f"expected [['Ada']], got {rows!a}")


run_script(main)
