"""A tenant stores at most max_storage_bytes, plus a reserve of twice that and 64 MiB.

A PostgreSQL tenant with a quota of 10 MiB creates 50 branches with `empty`, and connects to each. With --control they are ordinary forks.
"""

from access_support import create_tenant, create_token, try_sql
from harness import IS_CONTROL, check_promise, run_script, start_cluster

QUOTA_BYTES = 10 << 20
LIMIT_BYTES = 3 * QUOTA_BYTES + (64 << 20)
BRANCH_COUNT = 50


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "shop", 15, quota={"max_storage_bytes": QUOTA_BYTES})
        token = create_token(cluster, "shop", "fork", "main")["token"]
        for index in range(BRANCH_COUNT):
            body = {"name": f"job-{index}", "empty": not IS_CONTROL, "ttl_seconds": 600}
            status, _ = cluster.send_request("POST", "/v1/tenants/shop/branches", body, token=token)
            if status != 201 or not try_sql(cluster, f"shop~job-{index}", token, "SELECT 1"):
                break
        storage_bytes = cluster.call_api("GET", "/v1/tenants/shop/usage")["storage_bytes"]
        print(f"storage_bytes={storage_bytes}")
        # The margin permits the branch that crosses the limit.
        check_promise(
            storage_bytes < 1.5 * LIMIT_BYTES,
            f"storage_bytes={storage_bytes} without any refusal; quota and reserve together are {LIMIT_BYTES}",
        )


run_script(main)
