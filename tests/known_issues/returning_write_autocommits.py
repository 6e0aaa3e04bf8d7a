"""A write of Python's libsql is not committed before commit().

INSERT OR ROLLBACK ... RETURNING fails, and the program inserts another row. The control omits RETURNING.
"""

from contextlib import suppress

import libsql
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE tags (name UNIQUE)", "INSERT INTO tags VALUES ('first')")
        connection = libsql.connect(cluster.call_api("GET", "/v1/tenants/acme/branches/main")["url"], auth_token=cluster.admin_token)
        with suppress(ValueError):
            connection.execute("INSERT OR ROLLBACK INTO tags VALUES ('first')" + ("" if IS_CONTROL else " RETURNING name")).fetchall()
        connection.execute("INSERT INTO tags VALUES ('second')")
        rows = cluster.execute_sql("acme", "main", "SELECT name FROM tags")
        check_promise(rows == [["first"]], f"expected no new row before commit(), got {rows}")


run_script(main)
