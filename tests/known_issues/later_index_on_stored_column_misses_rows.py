"""No indexed query misses a row that another version of SQLite wrote. Needs SQLite 3.40.1.

The row gets its STORED value before the column has an index. Hrana then creates the index, and updates another column.
Cases: extension (default), import, upload. With --control, Hrana inserts the row.
"""

import sqlite3

from clients_support import connect_extension
from harness import ARGUMENTS, IS_CONTROL, SqlError, check_promise, run_script, start_cluster

STATEMENTS = [
    "CREATE TABLE orders (id INTEGER PRIMARY KEY, note TEXT, price REAL, total REAL AS (round(price, 2)) STORED)",
    "INSERT INTO orders (id, price) VALUES (1, 2.675)",
]


def main() -> None:
    [case] = ARGUMENTS or ["extension"]
    with start_cluster("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        path = cluster.directory / "app.db"
        sqlite3.connect(path).executescript(";".join(STATEMENTS))
        if IS_CONTROL:
            cluster.execute_sql("acme", "main", *STATEMENTS)
        elif case == "import":
            cluster.run_command("import", "acme", "main", path)
        elif case == "upload":
            cluster.call_api("PUT", "/v1/tenants/acme/branches/main/database", path.read_bytes())
        else:
            connect_extension(cluster, "acme").executescript(";".join(STATEMENTS))
        cluster.execute_sql("acme", "main", "CREATE INDEX by_total ON orders (total)", "UPDATE orders SET note = 'shipped'")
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
