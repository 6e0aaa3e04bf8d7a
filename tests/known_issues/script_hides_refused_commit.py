"""A script of Python's libsql is stored, or one of the calls raises.

Connection.executescript() hides the refusal of a COMMIT that follows a temporary trigger. The control's trigger is permanent.
"""

import libsql
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE tags (name UNIQUE)")
        connection = libsql.connect(cluster.call_api("GET", "/v1/tenants/acme/branches/main")["url"], auth_token=cluster.admin_token)
        trigger = f"CREATE {'' if IS_CONTROL else 'TEMP'} TRIGGER audit AFTER DELETE ON tags BEGIN SELECT 1; END"
        connection.executescript(f"BEGIN; INSERT INTO tags VALUES ('new'); {trigger}; COMMIT")
        connection.commit()
        rows = cluster.execute_sql("acme", "main", "SELECT name FROM tags")
        check_promise(rows == [["new"]], f"no call raised, but rows={rows}")


run_script(main)
