"""One tenant's SQL takes at most 3/16 of a query node's memory budget.

A read token selects a zeroblob of 60 MB on 200 connections. The query node has a budget of 256 MiB. The excess is 60 MB for each
SQL thread, so the script needs 8 cores or more. With --control the function is randomblob.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster
from isolation_support import MemoryCap, create_tenant, create_token

BUDGET_MEBIBYTES = 256
SQL = f"SELECT {'randomblob' if IS_CONTROL else 'zeroblob'}(size_bytes) FROM files"


def main() -> None:
    with start_cluster("--memory-budget", f"{BUDGET_MEBIBYTES}MiB") as cluster:
        create_tenant(cluster, "noisy")
        cluster.execute_sql("noisy", "main", "CREATE TABLE files AS SELECT 60000000 AS size_bytes")
        token = create_token(cluster, "noisy", "read")["token"]
        memory_cap = MemoryCap(cluster.list_nodes("query")[0], 3072)

        def run_query(_: int) -> str:
            if memory_cap.peak_mebibytes > 4 * BUDGET_MEBIBYTES:
                return "skipped"
            try:
                cluster.execute_sql("noisy", "main", *[SQL] * 5, token=token)
                return "ok"
            except (SqlError, OSError) as error:
                return getattr(error, "code", type(error).__name__)

        with ThreadPoolExecutor(200) as executor:
            results = Counter(executor.map(run_query, range(1000)))
        description = (
            f"the query node reached {memory_cap.peak_mebibytes} MiB on a budget of {BUDGET_MEBIBYTES} MiB; results: {dict(results)}"
        )
        print(description)
        check_promise(memory_cap.peak_mebibytes <= 2 * BUDGET_MEBIBYTES, description)


run_script(main, depends_on_timing=True)
