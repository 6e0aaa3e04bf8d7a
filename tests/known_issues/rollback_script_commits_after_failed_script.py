"""A script that ends in ROLLBACK stores nothing after a failed script with BEGIN, as with a local file.

The first script fails before its COMMIT. The control's script has only BEGIN.
"""

import libsql
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE tags (name UNIQUE)", "INSERT INTO tags VALUES ('first')")
        connection = libsql.connect(cluster.call_api("GET", "/v1/tenants/acme/branches/main")["url"], auth_token=cluster.admin_token)
        connection.executescript("BEGIN" if IS_CONTROL else "BEGIN; INSERT INTO tags VALUES ('first'); COMMIT")
        connection.executescript("DELETE FROM tags; ROLLBACK")
        rows = cluster.execute_sql("acme", "main", "SELECT name FROM tags")
        check_promise(rows == [["first"]], f"expected the row after ROLLBACK, got {rows}")


run_script(main)
