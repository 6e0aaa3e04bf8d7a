"""Helpers of the scripts for the command line and the CI action."""

import os
import subprocess

from harness import CHECKOUT, Cluster

ACTION_SCRIPT = CHECKOUT / ".github/actions/branch/branch.sh"


def run_action(
    cluster: Cluster, token: str, operation: str, branch: str, *, parent: str = "main", ttl_seconds: str = "604800", url: str = ""
) -> subprocess.CompletedProcess[str]:
    """Runs the action's script on the tenant acme, with the variables that action.yml sets."""
    if not ACTION_SCRIPT.exists():
        raise FileNotFoundError(f"{ACTION_SCRIPT} does not exist; run from the checkout, or set PAGEFORK_CHECKOUT")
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
