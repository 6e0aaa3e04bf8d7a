"""After REVOKE ALL ON DATABASE ... FROM PUBLIC, no read token can connect to that database.

With --control, only TEMPORARY is revoked.
"""

import psycopg
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, run_sql


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "shop", 18)
        token = cluster.call_api("POST", "/v1/tenants/shop/tokens", {"access": "read"})["token"]
        run_sql(cluster, "shop", "main", f"REVOKE {'TEMPORARY' if IS_CONTROL else 'ALL'} ON DATABASE postgres FROM PUBLIC")
        try:
            run_sql(cluster, "shop", "main", "SELECT 1", password=token)
        except psycopg.OperationalError as error:
            check_promise(False, f"the read token was refused: {error}")


run_script(main)
