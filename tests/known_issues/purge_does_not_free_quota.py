"""Purging a branch frees its share of the storage quota at once.

A tenant with a quota of 20 MB has overwritten `main`, and that history has been collected. It fills a fork with 8 MB, purges it, and fills the next.
--control leaves the earlier overwrites out. Takes about a minute.
"""

import time

from harness import IS_CONTROL, Cluster, SqlError, Violation, run_script, start_cluster, wait_until
from storage_support import create_insert_statement

QUOTA_BYTES = 20_000_000


def get_storage_bytes(cluster: Cluster) -> int:
    return int(cluster.call_api("GET", "/v1/tenants/acme/usage")["storage_bytes"])


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme", "retention_seconds": 0, "quota": {"max_storage_bytes": QUOTA_BYTES}})
        cluster.execute_sql("acme", "main", "CREATE TABLE t(v)", create_insert_statement(105, 100_000))
        if not IS_CONTROL:
            cluster.execute_sql("acme", "main", "UPDATE t SET v = randomblob(100000) WHERE rowid <= 85")
            wait_until(lambda: get_storage_bytes(cluster) < 11_500_000, 120, "the collection of the overwritten pages")
        for branch in ["job-1", "job-2", "job-3"]:
            initial_bytes = get_storage_bytes(cluster)
            cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": branch, "ttl_seconds": 600})
            try:
                cluster.execute_sql("acme", branch, create_insert_statement(80, 100_000))
            except SqlError as error:
                start_time = time.monotonic()
                wait_until(lambda: get_storage_bytes(cluster) < 11_500_000, 120, "the release of the purged branch's bytes")
                raise Violation(
                    f"after the purge, {branch} was refused, and the space returned after {time.monotonic() - start_time:.0f} s: {error}"
                ) from None
            full_bytes = get_storage_bytes(cluster)
            cluster.call_api("DELETE", f"/v1/tenants/acme/branches/{branch}?purge=true")
            print(
                f"{branch}: storage_bytes={initial_bytes} before, {full_bytes} after its write, {get_storage_bytes(cluster)} after its purge"
            )


run_script(main, depends_on_timing=True)
