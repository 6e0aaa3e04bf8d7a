"""An index on a column that ADD COLUMN gave a default misses rows. Needs SQLite 3.40.1. Cases: extension (default), upload."""

import sqlite3

from clients_support import connect_extension
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster

DEFAULT_VALUE = "'0.00'" if IS_CONTROL else "0.00"
MIGRATION = f"""CREATE TABLE orders (id INTEGER PRIMARY KEY); INSERT INTO orders VALUES (1), (2), (3);
    ALTER TABLE orders ADD COLUMN discount TEXT DEFAULT {DEFAULT_VALUE}; CREATE INDEX by_discount ON orders (discount)"""


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        if ARGUMENTS == ["upload"]:
            sqlite3.connect(cluster.directory / "app.db").executescript(MIGRATION)
            cluster.call_api("PUT", "/v1/tenants/acme/branches/main/database", (cluster.directory / "app.db").read_bytes())
        else:
            try:
                connect_extension(cluster, "acme").executescript(MIGRATION)
            except sqlite3.OperationalError as error:
                print(f"the index was refused: {error}")
        query = "SELECT id FROM orders {} WHERE discount = (SELECT discount FROM orders WHERE id = 1)"
        indexed_rows, scanned_rows = (cluster.execute_sql("acme", "main", query.format(clause)) for clause in ("", "NOT INDEXED"))
        print("integrity_check:", cluster.execute_sql("acme", "main", "PRAGMA integrity_check"))
        check_promise(indexed_rows == scanned_rows, f"the query returns {indexed_rows}, and {scanned_rows} without the index")


run_script(main)
