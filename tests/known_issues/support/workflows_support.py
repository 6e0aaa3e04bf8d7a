"""Helpers of the scripts for the command line and the CI action."""

import os
import subprocess
import time

from harness import CHECKOUT, Cluster

ACTION_SCRIPT = CHECKOUT / ".github/actions/branch/branch.sh"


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


def run_action(
    cluster: Cluster, token: str, operation: str, branch: str, *, parent: str = "main", ttl_seconds: str = "604800", url: str = ""
) -> subprocess.CompletedProcess[str]:
    """Runs the action's script on the tenant acme, with the variables that action.yml sets."""
    variables = {
        "PAGEFORK_URL": url or cluster.url,
        "PAGEFORK_TOKEN": token,
        "PAGEFORK_TENANT": "acme",
        "PAGEFORK_BRANCH": branch,
        "PAGEFORK_PARENT": parent,
        "PAGEFORK_TTL_SECONDS": ttl_seconds,
        "PAGEFORK_OPERATION": operation,
        "GITHUB_OUTPUT": str(cluster.directory / "action-output"),
    }
    return subprocess.run(["bash", ACTION_SCRIPT], env=os.environ | variables, capture_output=True, text=True, timeout=120)
