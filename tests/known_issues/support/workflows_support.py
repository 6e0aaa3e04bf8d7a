"""Helpers of the scripts for the command line."""

import time

from harness import Cluster


def create_slow_query(cluster: Cluster, duration_seconds: float) -> str:
    """Returns a query that returns 1 after about duration_seconds on the tenant acme."""

    def format_query(row_count: int) -> str:
        return f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {row_count}) SELECT min(i) FROM n"

    durations = []
    for _ in range(3):
        start_time = time.monotonic()
        cluster.execute_sql("acme", "main", format_query(1_000_000))
        durations.append(time.monotonic() - start_time)
    return format_query(int(1_000_000 * duration_seconds / min(durations)))
