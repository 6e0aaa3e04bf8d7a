"""An admin token's access to a tenant's data is an audit event.

A named admin token reads a PostgreSQL branch's logs, which contain a stored row. With --control it reads the row with SQL.
"""

from access_support import create_tenant, list_audit_actions, run_sql, try_sql
from harness import IS_CONTROL, check_promise, run_script, start_cluster, wait_until

SECRET = "card-4111111111111111"


def main() -> None:
    with start_cluster() as cluster:
        token = create_tenant(cluster, "shop", 15)
        run_sql(
            cluster,
            "shop~main",
            token,
            "CREATE TABLE payments (card text, amount integer NOT NULL)",
            f"INSERT INTO payments VALUES ('{SECRET}', 1)",
        )
        try_sql(cluster, "shop~main", token, f"UPDATE payments SET amount = NULL WHERE card = '{SECRET}'")
        admin_token = cluster.call_api("POST", "/v1/admin-tokens", {"name": "operator", "role": "full"})["token"]

        def read_data() -> object:
            if IS_CONTROL:
                return run_sql(cluster, "shop~main", admin_token, "TABLE payments")
            return cluster.call_api("GET", "/v1/tenants/shop/branches/main/logs", token=admin_token)

        wait_until(lambda: SECRET in str(read_data()), 10, "a response with the row")
        check_promise(
            bool(list_audit_actions(cluster, "shop", "admin:operator")),
            "admin:operator has read the tenant's statement and row, and has no audit event",
        )


run_script(main)
