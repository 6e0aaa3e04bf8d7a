"""An open connection of the extension keeps its schema after Hrana changes it through writable_schema."""

import sqlite3
from contextlib import suppress

from clients_support import connect_extension
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE orders (id, currency DEFAULT 'USD')")
        connection = connect_extension(cluster, "acme")
        change = "UPDATE sqlite_schema SET sql = replace(sql, 'USD', 'EUR')"
        cluster.execute_sql("acme", "main", "PRAGMA writable_schema = ON", change, "PRAGMA writable_schema = OFF")
        if IS_CONTROL:
            connection = connect_extension(cluster, "acme")
        cluster.execute_sql("acme", "main", "INSERT INTO orders (id) VALUES ('hrana')")
        with suppress(sqlite3.Error):
            connection.execute("INSERT INTO orders (id) VALUES ('extension')")
        rows = cluster.execute_sql("acme", "main", "SELECT * FROM orders")
        check_promise(all(currency == "EUR" for _, currency in rows), f"inserts after the change stored {rows}")


run_script(main)
