"""Purging a base and four parents with small updates multiplies a tenant's storage beyond its quota, without a write.

The control has five parents, which exceeds max_folded_images.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster

QUOTA_BYTES = 40_000_000
BRANCHES = "/v1/tenants/shop/branches"


def main() -> None:
    with start_cluster("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "shop", "quota": {"max_storage_bytes": QUOTA_BYTES}})
        cluster.call_api("POST", BRANCHES, {"name": "base"})
        insert = (
            "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 7000) INSERT INTO t SELECT 2, randomblob(4000) FROM s"
        )
        cluster.execute_sql("shop", "base", "CREATE TABLE t(version, value)", insert)
        parents = [f"parent{index}" for index in range(4 + IS_CONTROL)]
        for parent in parents:
            cluster.call_api("POST", BRANCHES, {"name": parent, "parent": "base"})
            cluster.execute_sql("shop", parent, "UPDATE t SET version = 3")
            cluster.call_api("POST", BRANCHES, {"name": f"child-of-{parent}", "parent": parent})
        time.sleep(25)
        initial_bytes = cluster.call_api("GET", "/v1/tenants/shop/usage")["physical_bytes"]
        for name in ["base", *parents]:
            cluster.call_api("DELETE", f"{BRANCHES}/{name}?purge=true")
        time.sleep(40)
        final_bytes = cluster.call_api("GET", "/v1/tenants/shop/usage")["physical_bytes"]
        check_promise(
            final_bytes <= QUOTA_BYTES,
            f"purges took physical_bytes from {initial_bytes} to {final_bytes}, with max_storage_bytes={QUOTA_BYTES}",
        )


run_script(main)
