"""If commit() returns, the transaction's earlier writes are stored.

Python libsql inserts a row, runs a script that fails before its ROLLBACK, and calls commit(). With the argument `savepoint`, the
script ends with ROLLBACK TO. The control's script ends with COMMIT.
"""

import libsql
from backup_support import SINGLE_NODES
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    last_statement = "COMMIT" if IS_CONTROL else "ROLLBACK TO trial" if "savepoint" in ARGUMENTS else "ROLLBACK"
    with start_cluster(*SINGLE_NODES) as cluster:
        token = cluster.call_api("POST", "/v1/tenants", {"name": "shop"})["token"]
        cluster.execute_sql(
            "shop", "main", "CREATE TABLE orders (id)", "CREATE TABLE tags (name UNIQUE)", "INSERT INTO tags VALUES ('new')"
        )
        connection = libsql.connect(cluster.url.rstrip("/") + "/db/shop/main/", auth_token=token)
        connection.execute("INSERT INTO orders VALUES (1)")
        try:
            connection.cursor().executescript(f"SAVEPOINT trial; INSERT INTO tags VALUES ('new'); {last_statement};")
        except ValueError as error:
            print(f"the script failed: {error}")
        try:
            connection.commit()
        except ValueError as error:
            print(f"commit() failed: {error}")
            return
        [[order_count]] = cluster.execute_sql("shop", "main", "SELECT count(*) FROM orders")
        check_promise(order_count == 1, f"commit() returned, but order_count={order_count}, expected 1")


run_script(main)
