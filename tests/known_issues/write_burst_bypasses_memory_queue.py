"""Statements that need less than 8 MiB queue for SQL memory instead of failing.

100 tenants each insert 1 MB at once, three times, through one query node with a memory budget of 256 MiB.
The control sends the same inserts 10 at a time.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from stress_support import create_insert_statement, create_tenants, try_statement

TENANT_COUNT = 100
CLIENT_COUNT = 10 if IS_CONTROL else TENANT_COUNT
ROUND_COUNT = 3


def main() -> None:
    with start_cluster("--memory-budget", "256MiB") as cluster:
        tenants, barrier, errors = create_tenants(cluster, TENANT_COUNT), threading.Barrier(CLIENT_COUNT), []

        def run_insert(tenant: str) -> None:
            barrier.wait(120)
            start_time = time.monotonic()
            if "SQL memory" in (error := try_statement(cluster, tenant, create_insert_statement(1)) or ""):
                errors.append((round(time.monotonic() - start_time, 2), error))

        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            list(pool.map(run_insert, tenants * ROUND_COUNT))
        check_promise(
            not errors,
            f"{len(errors)} of {TENANT_COUNT * ROUND_COUNT} inserts failed; seconds and error of the fastest: {min(errors, default=None)}",
        )


run_script(main)
