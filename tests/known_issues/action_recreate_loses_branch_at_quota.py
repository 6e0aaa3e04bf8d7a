"""A `recreate` that is refused for a quota keeps the branch.

Usage: action_recreate_loses_branch_at_quota.py [--control]

The tenant has room for one more branch under max_branches. Two other CI jobs start during the trial fork, and retry their forks after a 429.
There is no fault. --control has the same jobs and a larger quota.
"""

import os
import subprocess
import threading
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster

PATH = "/v1/tenants/acme/branches"
ACTION_SCRIPT = Path(__file__).resolve().parents[2] / ".github/actions/branch/branch.sh"


def run_action(cluster: Cluster, token: str, operation: str, branch: str) -> subprocess.CompletedProcess[str]:
    """Runs the action's script on the tenant acme, with the variables that action.yml sets."""
    variables = {
        "PAGEFORK_URL": cluster.url,
        "PAGEFORK_TOKEN": token,
        "PAGEFORK_TENANT": "acme",
        "PAGEFORK_BRANCH": branch,
        "PAGEFORK_PARENT": "main",
        "PAGEFORK_TTL_SECONDS": "604800",
        "PAGEFORK_OPERATION": operation,
        "GITHUB_OUTPUT": str(cluster.directory / "action-output"),
    }
    return subprocess.run(["bash", ACTION_SCRIPT], env=os.environ | variables, capture_output=True, text=True, timeout=120)


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme", "quota": {"max_branches": 100 if IS_CONTROL else 3}})
        token = cluster.call_api("POST", "/v1/tenants/acme/tokens", {"access": "fork"})["token"]
        for attempt in range(5):
            run_action(cluster, token, "create", "pr-1").check_returncode()
            cluster.execute_sql("acme", "pr-1", "CREATE TABLE IF NOT EXISTS review_data AS SELECT 42 AS value")
            is_finished = threading.Event()

            def run_jobs(is_finished: threading.Event) -> None:
                while len(cluster.call_api("GET", PATH)["branches"]) < 3 and not is_finished.is_set():
                    pass
                for name in ("job-1", "job-2"):
                    while cluster.send_request("POST", PATH, {"name": name, "ttl_seconds": 600})[0] == 429 and not is_finished.wait(0.005):
                        pass

            thread = threading.Thread(target=run_jobs, args=(is_finished,), daemon=True)
            thread.start()
            result = run_action(cluster, token, "recreate", "pr-1")
            is_finished.set()
            thread.join()
            for name in ("job-1", "job-2"):
                cluster.send_request("DELETE", f"{PATH}/{name}")
            cluster.send_request("POST", f"{PATH}/pr-1/undelete")
            description = f"attempt {attempt + 1}: the action failed with {result.stdout.strip()!r}, and pr-1 is permanently deleted"
            check_promise(cluster.send_request("GET", f"{PATH}/pr-1")[0] == 200, description)


run_script(main, depends_on_timing=True)
