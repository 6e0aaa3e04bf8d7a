"""Freeing what a tenant wrote beyond its storage quota shrinks its reserve, so `DELETE` and `DROP` are refused permanently.

Cases: in `throwaway` (default), a fork runs `VACUUM` and is deleted. In `collection`, `main` runs it after the quota was
lowered, and storage nodes collect the old pages. With `--control`, the space is not freed.
"""

import time

from collection_support import try_statement
from harness import ARGUMENTS, IS_CONTROL, Cluster, check_promise, run_script, start_cluster, wait_until
from storage_support import create_insert_statement

QUOTA_BYTES = 90_000_000
# Covers a flush, a sweep and two measurements.
OBSERVATION_SECONDS = 40


def get_storage_bytes(cluster: Cluster) -> int:
    return cluster.call_api("GET", "/v1/tenants/acme/usage")["storage_bytes"]


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme", "quota": {"max_storage_bytes": QUOTA_BYTES}})
        cluster.execute_sql("acme", "main", "CREATE TABLE t(value)")
        for row_count, value_bytes in ((10, 100_000), (1, 20_000), (1, 500), (1, 1)):
            while (outcome := try_statement(cluster, "acme", "main", create_insert_statement(row_count, value_bytes))) == "ok":
                pass
            if outcome != "quota_exceeded":
                raise RuntimeError(f"the load failed with {outcome}, expected quota_exceeded")

        if ARGUMENTS == ["collection"]:
            cluster.call_api("PATCH", "/v1/tenants/acme", {"quota": {"max_storage_bytes": QUOTA_BYTES * 2 // 3}})
            cluster.execute_sql("acme", "main", "DELETE FROM t WHERE rowid <= 50", "VACUUM")
            if not IS_CONTROL:
                cluster.call_api("PATCH", "/v1/tenants/acme", {"retention_seconds": 0})
                wait_until(lambda: get_storage_bytes(cluster) < QUOTA_BYTES, 120, "collection of the old pages")
        else:
            cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "trial", "ttl_seconds": 3600})
            cluster.execute_sql("acme", "trial", "DELETE FROM t WHERE rowid <= 50", "VACUUM")
            if not IS_CONTROL:
                cluster.call_api("DELETE", "/v1/tenants/acme/branches/trial")
        time.sleep(OBSERVATION_SECONDS)

        storage_bytes = get_storage_bytes(cluster)
        statements = ["DELETE FROM t WHERE rowid = 100", "DELETE FROM t", "DROP TABLE t"]
        outcomes = {statement: try_statement(cluster, "acme", "main", statement) for statement in statements}
        check_promise(
            set(outcomes.values()) == {"ok"},
            f"the tenant reached its quota at {QUOTA_BYTES} bytes and now has storage_bytes={storage_bytes}, but gets {outcomes}",
        )


run_script(main)
