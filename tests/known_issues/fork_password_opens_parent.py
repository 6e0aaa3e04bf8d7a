"""The credentials of a fork do not reach its parent.

A job gets the role URL and password with which its fork accepts a login, and changes the branch in the user name to `main`.
With --control the fork's role has its own password.
"""

from access_support import create_tenant, run_sql, try_sql
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        token, password = create_tenant(cluster, "shop", 15), "secret"
        setup_statements = [
            "CREATE TABLE orders AS SELECT 1 AS id",
            f"CREATE ROLE app LOGIN PASSWORD '{password}'",
            "GRANT ALL ON orders TO app",
        ]
        run_sql(cluster, "shop~main", token, *setup_statements)
        cluster.call_api("POST", "/v1/tenants/shop/branches", {"name": "job", "ttl_seconds": 600})
        if IS_CONTROL:
            password = "other"
            run_sql(cluster, "shop~job", token, f"ALTER ROLE app PASSWORD '{password}'")
        if try_sql(cluster, "shop~job~~app", password, "TABLE orders") is None:
            assert not IS_CONTROL, "the fork refuses its own password"
            return
        rows = try_sql(cluster, "shop~main~~app", password, "DELETE FROM orders RETURNING id")
        check_promise(rows is None, f"the fork's password has deleted {rows} on the protected branch main")


run_script(main)
