"""The extension inserts a blob with Debian's SQLite, whose LIKE matches no blob. A query node's indexed query then misses the row.

With --control, the value is text.
"""

import sqlite3
from contextlib import closing

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from sqlite_support import format_branch_uri, load_extension, open_connection

CONDITION = "WHERE name LIKE '%a%'"


def main() -> None:
    load_extension()
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE users (id INTEGER, name TEXT)", f"CREATE INDEX matches ON users (id) {CONDITION}")
        with closing(open_connection(format_branch_uri(cluster, "acme"))) as connection:
            try:
                connection.execute("INSERT INTO users VALUES (1, ?)", ["ada" if IS_CONTROL else b"ada"])
            except sqlite3.Error as error:
                print(f"refused: {error}")
        rows = cluster.execute_sql("acme", "main", f"SELECT id FROM users INDEXED BY matches {CONDITION}")
        expected_rows = cluster.execute_sql("acme", "main", f"SELECT id FROM users NOT INDEXED {CONDITION}")
        check_promise(rows == expected_rows, f"the index returns rows={rows}, and a full scan {expected_rows}")


run_script(main)
