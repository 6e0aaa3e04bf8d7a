"""A commit() of Python's libsql that returns has committed its transaction.

A deferred foreign key fails commit(). The program inserts the parent row and commits again. The control inserts it before the
first commit().
"""

from contextlib import suppress

import libsql
from harness import IS_CONTROL, check_promise, run_script, start_cluster

SCHEMA = ["CREATE TABLE parent (id INTEGER PRIMARY KEY)", "CREATE TABLE child (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)"]


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", *SCHEMA)
        url = cluster.call_api("GET", "/v1/tenants/acme/branches/main")["url"]
        connection = libsql.connect(url, auth_token=cluster.admin_token)
        connection.execute("INSERT INTO child VALUES (1)")
        if not IS_CONTROL:
            with suppress(ValueError):
                connection.commit()
        connection.execute("INSERT INTO parent VALUES (1)")
        connection.commit()
        rows = cluster.execute_sql("acme", "main", "SELECT id FROM child")
        check_promise(rows == [[1]], f"expected the child row as in a local file, got the rows {rows}")


run_script(main)
