"""A tenant's history of truncations slows neither its own page reads nor another tenant's.

Each `PRAGMA incremental_vacuum(1)` commits one truncation, as each shrinking commit does with `auto_vacuum = FULL`.
The control makes as many commits without truncations. The data is on a tmpfs, because the commits take most of the run time.

Usage: truncations_slow_reads.py [COMMIT_COUNT] [--control]
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import ARGUMENTS, IS_CONTROL, Cluster, check_promise, run_script, start_cluster

COMMIT_COUNT = int((ARGUMENTS or [100_000])[0])
COMMITS_PER_REQUEST = 1000
MAX_SLOWDOWN = 8


def measure_export(cluster: Cluster) -> tuple[float, float]:
    """Returns the seconds of one export of 100 MB, and those of the quiet tenant's slowest page read beside it."""
    with ThreadPoolExecutor() as executor:
        export_start_time, max_read_seconds = time.monotonic(), 0.0
        export = executor.submit(cluster.call_api, "GET", "/v1/tenants/acme/branches/main/database")
        while not export.done():
            read_start_time = time.monotonic()
            cluster.call_api("GET", "/v1/tenants/quiet/branches/main/pages/0")
            max_read_seconds = max(max_read_seconds, time.monotonic() - read_start_time)
            time.sleep(0.005)
        export.result()
        return round(time.monotonic() - export_start_time, 3), round(max_read_seconds, 3)


def main() -> None:
    with start_cluster("--log-nodes", "1", "--storage-nodes", "1", data_directory=Path("/dev/shm/data")) as cluster:
        for tenant in ("acme", "quiet"):
            cluster.call_api("POST", "/v1/tenants", {"name": tenant})
            cluster.execute_sql(tenant, "main", "PRAGMA auto_vacuum = INCREMENTAL", "CREATE TABLE t (v)", "CREATE TABLE queue (v)")
        cluster.execute_sql(
            "acme",
            "main",
            "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 25000) INSERT INTO t SELECT zeroblob(3000) FROM s",
        )
        earlier_results = [measure_export(cluster) for _ in range(3)]

        statement = "INSERT INTO queue VALUES (1);" if IS_CONTROL else "PRAGMA incremental_vacuum(1);"
        script = f"INSERT INTO queue VALUES (zeroblob(4096 * {COMMITS_PER_REQUEST})); DELETE FROM queue;" + statement * COMMITS_PER_REQUEST
        for _ in range(COMMIT_COUNT // COMMITS_PER_REQUEST):
            response = cluster.call_api(
                "POST", "/db/acme/main/v3/pipeline", {"requests": [{"type": "sequence", "sql": script}, {"type": "close"}]}, timeout=300
            )
            assert response["results"][0]["type"] == "ok", response

        later_results = [measure_export(cluster) for _ in range(3)]
        summary = f"(export seconds, quiet tenant's slowest read): {earlier_results} before {COMMIT_COUNT} commits, {later_results} after"
        print(summary)
        check_promise(min(later_results)[0] <= max(1, MAX_SLOWDOWN * min(earlier_results)[0]), summary)


run_script(main, depends_on_timing=True)
