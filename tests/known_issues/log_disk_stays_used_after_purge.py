"""After large commits and a purge, a log node keeps over twice its WAL retention of 128 MiB.

The only tenant loads 300 MB while two storage nodes are paused, as slow disks would lag. They resume, and it is purged. --control loads 60 MB.
"""

import signal
import time
from contextlib import suppress
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_promise, run_script, signal_node, start_cluster

COMMIT_COUNT = 3 if IS_CONTROL else 15
# Twice the documented WAL retention.
MAX_NODE_MIB = 256
TIMEOUT_SECONDS = 60


def measure_log_mib(cluster: Cluster, pattern: str = "*") -> list[int]:
    sizes = []
    for node in cluster.list_nodes("log"):
        size_bytes = 0
        for path in Path(node["command"][node["command"].index("--data-dir") + 1]).rglob(pattern):
            with suppress(FileNotFoundError):
                size_bytes += path.stat().st_blocks * 512
        sizes.append(size_bytes >> 20)
    return sizes


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)")
        for node in cluster.list_nodes("storage")[1:]:
            signal_node(node, signal.SIGSTOP)
        for _ in range(COMMIT_COUNT):
            cluster.execute_sql(
                "acme",
                "main",
                "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 200) INSERT INTO t SELECT randomblob(100000) FROM n",
            )
        for node in cluster.list_nodes("storage"):
            signal_node(node, signal.SIGCONT)
        cluster.call_api("DELETE", "/v1/tenants/acme?purge=true")
        print(f"MiB per log node at the purge: {measure_log_mib(cluster)}")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while max(sizes := measure_log_mib(cluster)) > MAX_NODE_MIB and time.monotonic() < deadline:
            time.sleep(2)
        snapshot_sizes = measure_log_mib(cluster, "*snapshot*")
        check_promise(
            max(sizes) <= MAX_NODE_MIB,
            f"{TIMEOUT_SECONDS} s after the purge, log nodes hold {sizes} MiB, of which snapshots {snapshot_sizes}",
        )


run_script(main, depends_on_timing=True)
