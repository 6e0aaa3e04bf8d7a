"""Disk use levels off at any write rate that the quota admits.

A table of 200 MB is overwritten at up to 60 MB/s with a retention of 5 s, so at most 1.1 GB are retained: the table, and the writes of
the retention and its grace period. The control writes 6 MB/s.
"""

import random
import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from storage_support import create_insert_statement

ROW_COUNT = 51200
COMMIT_INTERVAL_SECONDS = 4 / (6 if IS_CONTROL else 60)
MAX_PHYSICAL_MEBIBYTES = 3300


def main() -> None:
    with start_cluster("--storage-nodes", "1", "--log-nodes", "1") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme", "retention_seconds": 5})
        cluster.execute_sql("acme", "main", "CREATE TABLE t(body)", create_insert_statement(ROW_COUNT, 3900))
        deadline = time.monotonic() + 200
        while (start_time := time.monotonic()) < deadline:
            first_id = random.randrange(1, ROW_COUNT - 1000)
            cluster.execute_sql("acme", "main", f"UPDATE t SET body = randomblob(3900) WHERE rowid BETWEEN {first_id} AND {first_id + 999}")
            physical_mebibytes = cluster.call_api("GET", "/v1/tenants/acme/usage")["physical_bytes"] >> 20
            check_promise(
                physical_mebibytes <= MAX_PHYSICAL_MEBIBYTES, f"the tenant uses {physical_mebibytes} MiB, and retains at most 1,100"
            )
            time.sleep(max(0, start_time + COMMIT_INTERVAL_SECONDS - time.monotonic()))


run_script(main, depends_on_timing=True)
