"""An undelete restores a PostgreSQL branch without its unlogged rows, if an added TTL ended while its instance ran.

With --control, a request deletes the branch.
"""

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster, wait_until
from postgres_support import create_branch, create_tenant, run_sql

BRANCH_PATH = "/v1/tenants/shop/branches/staging"


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        create_tenant(cluster, "shop", 18)
        create_branch(cluster, "shop", "staging")
        run_sql(cluster, "shop", "staging", "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 100) AS id")
        cluster.call_api(*(("DELETE", BRANCH_PATH) if IS_CONTROL else ("PATCH", BRANCH_PATH, {"ttl_seconds": 1})))
        wait_until(lambda: cluster.send_request("GET", BRANCH_PATH)[0] == 404, 30, "the branch's end")
        cluster.call_api("POST", BRANCH_PATH + "/undelete", {})
        [(row_count,)] = run_sql(cluster, "shop", "staging", "SELECT count(*) FROM carts")
        check_promise(row_count == 100, f"the undeleted branch has {row_count} of 100 unlogged rows")


run_script(main)
