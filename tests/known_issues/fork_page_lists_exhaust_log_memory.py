"""One tenant within its default quota cannot exhaust the memory of the log nodes.

`main` has 250 MB of free pages from a dropped table. Each of up to 2,500 forks runs VACUUM, which writes two pages and truncates the rest.
The nodes have a memory budget of 256 MiB. The script fails at twice that, where a container limit would kill them.
--control runs VACUUM on `main` first, so that the forks truncate nothing.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from storage_support import get_anonymous_mib

BUDGET_MIB = 256
FORK_COUNT = 2500


def main() -> None:
    with start_cluster("--memory-budget", f"{BUDGET_MIB}MiB") as cluster:
        token = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        cluster.execute_sql(
            "acme",
            "main",
            "CREATE TABLE users(name)",
            "CREATE TABLE t(v)",
            *["INSERT INTO t VALUES (zeroblob(25000000))"] * 10,
            "DROP TABLE t",
        )
        if IS_CONTROL:
            cluster.execute_sql("acme", "main", "VACUUM")
        initial_bytes, start_time = cluster.call_api("GET", "/v1/tenants/acme/usage")["storage_bytes"], time.monotonic()
        for fork_count in range(1, FORK_COUNT + 1):
            cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": f"job-{fork_count}", "ttl_seconds": 3600}, token=token)
            cluster.execute_sql("acme", f"job-{fork_count}", "VACUUM", token=token)
            sizes_mib = [get_anonymous_mib(node) for node in cluster.list_nodes("log")]
            if min(sizes_mib) > 2 * BUDGET_MIB:
                break
        added_bytes = cluster.call_api("GET", "/v1/tenants/acme/usage")["storage_bytes"] - initial_bytes
        summary = f"after {fork_count} forks in {time.monotonic() - start_time:.0f} s, which add {added_bytes} storage_bytes, the log nodes use {sizes_mib} MiB of a {BUDGET_MIB} MiB budget"
        print(summary)
        check_promise(max(sizes_mib) <= 2 * BUDGET_MIB, summary)


run_script(main, depends_on_timing=True)
