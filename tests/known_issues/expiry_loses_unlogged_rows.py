"""An undelete restores a PostgreSQL branch without its unlogged rows, if an added TTL ends before its instance has stored them.

A write quota delays the stop. With --control, the tenant has none.
"""

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster, wait_until
from postgres_support import create_branch, create_tenant, run_sql

BRANCH_PATH = "/v1/tenants/shop/branches/staging"
ROW_COUNT = 100_000


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        create_tenant(cluster, "shop", 18)
        create_branch(cluster, "shop", "staging")
        run_sql(cluster, "shop", "staging", "CREATE UNLOGGED TABLE carts (hash bytea)")
        if not IS_CONTROL:
            cluster.call_api("PATCH", "/v1/tenants/shop", {"quota": {"write_bytes_per_second": 16 << 10}})
        run_sql(cluster, "shop", "staging", f"INSERT INTO carts SELECT sha512(int4send(generate_series(1, {ROW_COUNT})))")
        cluster.call_api("PATCH", BRANCH_PATH, {"ttl_seconds": 12})
        wait_until(lambda: cluster.send_request("GET", BRANCH_PATH)[0] == 404, 60, "the branch's end")
        cluster.call_api("PATCH", "/v1/tenants/shop", {"quota": {"write_bytes_per_second": 1 << 30}})
        cluster.call_api("POST", BRANCH_PATH + "/undelete", {})
        [(row_count,)] = run_sql(cluster, "shop", "staging", "SELECT count(*) FROM carts")
        check_promise(row_count == ROW_COUNT, f"the undeleted branch has {row_count} of {ROW_COUNT} unlogged rows")


run_script(main)
