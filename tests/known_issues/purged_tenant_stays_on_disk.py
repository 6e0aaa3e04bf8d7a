"""Purging a tenant removes its segments and every layer file.

The tenant shares a layer file with 19 others. In the control, it is the only tenant.
"""

import os
import time
from contextlib import suppress
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster, wait_until
from storage_support import create_insert_statement

REMOVAL_TIMEOUT_SECONDS = 90


def count_files_with_marker(cluster: Cluster, marker: bytes) -> int:
    file_count = 0
    for node in cluster.list_nodes("storage"):
        for path in Path(node["data_dir"]).rglob("*.layers"):
            with suppress(FileNotFoundError):
                file_count += marker in path.read_bytes()
    return file_count


def main() -> None:
    with start_cluster() as cluster:
        marker = os.urandom(24)
        for index in range(1 if IS_CONTROL else 20):
            cluster.call_api("POST", "/v1/tenants", {"name": f"tenant-{index}"})
            cluster.execute_sql(f"tenant-{index}", "main", "CREATE TABLE t (v)", create_insert_statement(100, 3900))
        cluster.execute_sql("tenant-0", "main", f"INSERT INTO t VALUES (x'{marker.hex()}')")
        wait_until(lambda: count_files_with_marker(cluster, marker) >= 3, 60, "the first flush")
        cluster.call_api("DELETE", "/v1/tenants/tenant-0?purge=true")
        deadline = time.monotonic() + REMOVAL_TIMEOUT_SECONDS
        while (file_count := count_files_with_marker(cluster, marker)) and time.monotonic() < deadline:
            time.sleep(2)
        check_promise(file_count == 0, f"{REMOVAL_TIMEOUT_SECONDS} s after the purge, {file_count} layer files hold the tenant's row")


run_script(main, depends_on_timing=True)
