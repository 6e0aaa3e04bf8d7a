"""max_storage_bytes bounds one replica's bytes, history included.

A tenant with a quota of 10 MiB increments one column of a 2 MB table until it is refused. With --control it overwrites the
whole row instead.
"""

import time

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster
from isolation_support import create_tenant

QUOTA_BYTES = 10 << 20
TOLERATED_RATIO = 1.5
# Exceeds the 60 s after which a sweep compacts an idle segment.
SETTLING_SECONDS = 80
UPDATE = "UPDATE documents SET body = randomblob(3900)" if IS_CONTROL else "UPDATE documents SET version = version + 1"


def main() -> None:
    with start_cluster() as cluster:
        token = create_tenant(cluster, "acme", quota={"max_storage_bytes": QUOTA_BYTES})
        cluster.execute_sql(
            "acme",
            "main",
            "CREATE TABLE documents (version INTEGER, body BLOB)",
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 500) INSERT INTO documents SELECT 1000000, randomblob(3900) FROM n",
        )
        for update_count in range(1500):
            try:
                cluster.execute_sql("acme", "main", UPDATE, token=token)
            except SqlError as error:
                print(f"after {update_count} updates: {error.code}")
                break
        time.sleep(SETTLING_SECONDS)
        usage = cluster.call_api("GET", "/v1/tenants/acme/usage")
        description = (
            f"physical_bytes={usage['physical_bytes']} and storage_bytes={usage['storage_bytes']} on max_storage_bytes={QUOTA_BYTES}"
        )
        print(description)
        check_promise(usage["physical_bytes"] <= TOLERATED_RATIO * QUOTA_BYTES, description)


run_script(main, depends_on_timing=True)
