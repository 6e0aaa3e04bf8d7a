"""After one tenant deletes its oldest rows, a collection whose output cannot fit fills every storage disk at
each sweep, and another tenant's writes get storage_full. With --control, the newest rows are deleted, and the output fits.
"""

import shutil
import time

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes
from storage_support import create_insert_statement

OBSERVATION_SECONDS = 90


def main() -> None:
    with start_nodes(controller_count=1, disk_mib={"storage": 420}) as cluster:
        for tenant in ("large", "quiet"):
            cluster.call_api("POST", "/v1/tenants", {"name": tenant, "retention_seconds": 0})
            cluster.execute_sql(tenant, "main", "CREATE TABLE t (value)")
        for _ in range(60):
            wait_until(lambda: cluster.try_sql("large", create_insert_statement(1000, 4000)) == [] or time.sleep(2), 60, "an insert")
        time.sleep(18)
        cluster.execute_sql("large", "main", f"DELETE FROM t WHERE {'rowid > 46000' if IS_CONTROL else 'rowid < 15000'}")

        errors: list[tuple[int, str]] = []
        free_mib: list[int] = []
        start_time = time.monotonic()
        while (elapsed_seconds := int(time.monotonic() - start_time)) < OBSERVATION_SECONDS:
            if isinstance(result := cluster.try_sql("quiet", "INSERT INTO t VALUES (1)"), str):
                errors.append((elapsed_seconds, result))
            free_mib.append(max(shutil.disk_usage(node["volume"]).free >> 20 for node in cluster.list_nodes("storage")))
            time.sleep(0.03)
        error_seconds = sorted(dict(errors))
        print(f"free_mib={min(free_mib)}..{max(free_mib)} write_count={len(free_mib)}")
        check_promise(len(error_seconds) < 3, f"{len(errors)} writes of the quiet tenant failed, at {error_seconds=}: {errors[-1:]}")


run_script(main, depends_on_timing=True)
