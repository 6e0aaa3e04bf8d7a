"""If every call and commit() return, all writes are stored.

Python libsql runs a script that opens a savepoint and inserts a row, inserts another row, and commits. The control uses BEGIN.
"""

import libsql
from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    first_statement = "BEGIN" if IS_CONTROL else "SAVEPOINT batch"
    with start_cluster(*SINGLE_NODES) as cluster:
        token = cluster.call_api("POST", "/v1/tenants", {"name": "shop"})["token"]
        cluster.execute_sql("shop", "main", "CREATE TABLE orders (id)")
        connection = libsql.connect(cluster.url.rstrip("/") + "/db/shop/main/", auth_token=token)
        connection.executescript(f"{first_statement}; INSERT INTO orders VALUES (1);")
        connection.execute("INSERT INTO orders VALUES (2)")
        connection.commit()
        order_ids = [row[0] for row in cluster.execute_sql("shop", "main", "SELECT id FROM orders ORDER BY id")]
        check_promise(order_ids == [1, 2], f"no call raised, but order_ids={order_ids}, expected [1, 2]")


run_script(main)
