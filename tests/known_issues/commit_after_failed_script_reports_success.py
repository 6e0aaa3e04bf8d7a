"""A commit() of Python's libsql that returns has committed the transaction that a script began.

Connection.executescript() hides the error of a statement between BEGIN and COMMIT. The control's script has no COMMIT.
"""

import libsql
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE tags (name UNIQUE)")
        url = cluster.call_api("GET", "/v1/tenants/acme/branches/main")["url"]
        connection = libsql.connect(url, auth_token=cluster.admin_token)
        try:
            connection.executescript("BEGIN;" + "INSERT INTO tags VALUES ('new');" * 2 + ("" if IS_CONTROL else "COMMIT;"))
            connection.commit()
        except ValueError as error:
            print(f"a call failed: {error}")
            return
        [[row_count]] = cluster.execute_sql("acme", "main", "SELECT count(*) FROM tags")
        check_promise(row_count == 1, f"commit() returned, but row_count={row_count}, expected 1")


run_script(main)
