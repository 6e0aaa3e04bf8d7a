"""An UPDATE of an unrelated column corrupts the index of a STORED generated column. Needs SQLite 3.40.1.

Cases: import (default), extension, default_value.
"""

import sqlite3

from clients_support import connect_extension
from harness import ARGUMENTS, IS_CONTROL, SqlError, check_promise, run_script, start_cluster

STORED_COLUMN_STATEMENTS = [
    "CREATE TABLE orders (id INTEGER PRIMARY KEY, note TEXT, price REAL, total REAL AS (round(price, 2)) STORED)",
    "CREATE INDEX by_total ON orders (total)",
    "INSERT INTO orders (id, price) VALUES (1, 2.675)",
]
DEFAULT_VALUE_STATEMENTS = [
    "CREATE TABLE orders (id INTEGER PRIMARY KEY, note TEXT)",
    "INSERT INTO orders (id) VALUES (1)",
    "ALTER TABLE orders ADD COLUMN total REAL DEFAULT 47.389208",
    "CREATE INDEX by_total ON orders (total)",
]


def main() -> None:
    [case] = ARGUMENTS or ["import"]
    update = "SELECT 1" if IS_CONTROL else "UPDATE orders SET note = 'shipped' WHERE id = 1"
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        if case == "import":
            sqlite3.connect(cluster.directory / "app.db").executescript(";".join(STORED_COLUMN_STATEMENTS))
            result = cluster.run_command("import", "acme", "main", cluster.directory / "app.db", check=False)
            if result.returncode:
                assert "version" in result.stderr, result.stderr
                return
            cluster.execute_sql("acme", "main", update)
        else:
            cluster.execute_sql("acme", "main", *(STORED_COLUMN_STATEMENTS if case == "extension" else DEFAULT_VALUE_STATEMENTS))
            try:
                connect_extension(cluster, "acme").execute(update)
            except sqlite3.OperationalError as error:
                print(f"the update was refused: {error}")
        query = "SELECT id FROM orders {} WHERE total = (SELECT total FROM orders WHERE id = 1)"
        indexed_rows, scanned_rows = (cluster.execute_sql("acme", "main", query.format(clause)) for clause in ("", "NOT INDEXED"))
        try:
            deletion_result = cluster.execute_sql("acme", "main", "DELETE FROM orders WHERE id = 1")
        except SqlError as error:
            deletion_result = error.code
        check_promise(
            indexed_rows == scanned_rows,
            f"the query returns {indexed_rows}, and {scanned_rows} without the index; DELETE gives {deletion_result}",
        )


run_script(main)
