"""A fast load does not make reads of acknowledged commits fail.

Four tenants each commit 40 MB while each storage node has 0.02 cores, and then read their last row through another query node.
The control commits the same data in transactions of 4 MB with a read after each, so that the log is never far ahead.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from stress_support import create_insert_statement, create_tenants, limit_cpu, try_statement

TENANT_COUNT = 4
TENANT_MEGABYTES = 40
COMMIT_COUNT = 10 if IS_CONTROL else 1
STORAGE_CORE_FRACTION = 0.02


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster:
        tenants = create_tenants(cluster, TENANT_COUNT)

        def load_tenant(tenant: str) -> str | None:
            for _ in range(COMMIT_COUNT):
                start_time = time.monotonic()
                cluster.execute_sql(tenant, "main", create_insert_statement(TENANT_MEGABYTES / COMMIT_COUNT), timeout=300)
                commit_seconds = time.monotonic() - start_time
                if error := try_statement(cluster, tenant, "SELECT max(id) FROM t", 1):
                    return f"the commit was acknowledged after {commit_seconds:.1f} s, and the next read failed with {error}"
            return None

        with (
            limit_cpu([node["pid"] for node in cluster.list_nodes("storage")], STORAGE_CORE_FRACTION),
            ThreadPoolExecutor(TENANT_COUNT) as pool,
        ):
            errors = [error for error in pool.map(load_tenant, tenants) if error]
        check_promise(not errors, f"{len(errors)} of {TENANT_COUNT} tenants cannot read their commit: {errors[:1]}")


run_script(main, depends_on_timing=True)
