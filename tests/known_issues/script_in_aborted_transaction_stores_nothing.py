"""A script of Python's libsql is stored, or one of the calls raises.

A script fails before its ROLLBACK, which aborts the transaction, and a second script commits a row. The control's first script succeeds.
"""

import libsql
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE tags (name UNIQUE)")
        connection = libsql.connect(cluster.call_api("GET", "/v1/tenants/acme/branches/main")["url"], auth_token=cluster.admin_token)
        connection.execute("INSERT INTO tags VALUES ('first')")
        connection.executescript("ROLLBACK" if IS_CONTROL else "INSERT INTO tags VALUES ('first'); ROLLBACK")
        connection.executescript("INSERT INTO tags VALUES ('new'); COMMIT")
        rows = cluster.execute_sql("acme", "main", "SELECT name FROM tags WHERE name = 'new'")
        check_promise(rows == [["new"]], f"no call raised, but rows={rows}")


run_script(main)
