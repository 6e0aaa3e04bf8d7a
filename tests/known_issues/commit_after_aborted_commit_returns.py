"""A commit() of Python's libsql that returns has committed its transaction.

A failed script aborts the transaction, and the program repeats commit() after its error. The control's script does not fail.
"""

from contextlib import suppress

import libsql
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE tags (name UNIQUE)")
        connection = libsql.connect(cluster.call_api("GET", "/v1/tenants/acme/branches/main")["url"], auth_token=cluster.admin_token)
        connection.execute("INSERT INTO tags VALUES ('first')")
        connection.executescript("COMMIT" if IS_CONTROL else "INSERT INTO tags VALUES ('first'); ROLLBACK")
        with suppress(ValueError):
            connection.commit()
        try:
            connection.commit()
        except ValueError:
            return
        rows = cluster.execute_sql("acme", "main", "SELECT name FROM tags WHERE name = 'first'")
        check_promise(rows == [["first"]], f"the second commit() returned, but rows={rows}")


run_script(main)
