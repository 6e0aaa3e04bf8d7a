"""An admitted large commit is slowed, and never refused.

120 tenants each commit 5 MB at once, in a cluster whose nodes each send at 1 Gbit/s.
The control sends the same commits 8 at a time. Needs root, tc and nft.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from stress_support import create_insert_statement, create_tenants, enter_network_namespace, limit_bandwidth, try_statement

TENANT_COUNT = 120
COMMIT_MEGABYTES = 5
MEGABITS_PER_SECOND = 1000


def main() -> None:
    enter_network_namespace()
    with start_cluster("--query-nodes", "2", "--memory-budget", "4GiB") as cluster:
        limit_bandwidth(cluster, cluster.list_nodes("log", "storage", "query"), MEGABITS_PER_SECOND)
        tenants, statement = create_tenants(cluster, TENANT_COUNT), create_insert_statement(COMMIT_MEGABYTES)
        start_time = time.monotonic()
        with ThreadPoolExecutor(8 if IS_CONTROL else TENANT_COUNT) as pool:
            errors = [
                error
                for error in pool.map(lambda index: try_statement(cluster, tenants[index], statement, index), range(TENANT_COUNT))
                if error
            ]
        print(f"{TENANT_COUNT - len(errors)} of {TENANT_COUNT} commits succeeded in {time.monotonic() - start_time:.0f} s")
        # The log answers `overloaded` before a commit has begun, which the promises allow.
        errors = [error for error in errors if not error.startswith("overloaded")]
        check_promise(not errors, f"{len(errors)} of {TENANT_COUNT} admitted commits failed without a fault: {errors[:1]}")


run_script(main, depends_on_timing=True)
