"""A write of Python's libsql is not committed before commit().

A script fails in its own transaction, and the program runs INSERT ... RETURNING without a rollback(). The control calls rollback().
"""

from contextlib import suppress

import libsql
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE tags (name UNIQUE)")
        connection = libsql.connect(cluster.call_api("GET", "/v1/tenants/acme/branches/main")["url"], auth_token=cluster.admin_token)
        connection.executescript("BEGIN;" + "INSERT INTO tags VALUES ('first');" * 2 + "COMMIT;")
        if IS_CONTROL:
            connection.rollback()
        with suppress(ValueError):
            connection.execute("INSERT INTO tags VALUES ('second') RETURNING name").fetchall()
        rows = cluster.execute_sql("acme", "main", "SELECT name FROM tags")
        check_promise(rows == [], f"expected no rows before commit(), got {rows}")


run_script(main)
