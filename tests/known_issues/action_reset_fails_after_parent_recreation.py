"""The CI action's `reset` fails once its `parent` has been replaced by a branch of the same name.

The control does not run `recreate` on the parent.
"""

import subprocess

from connectors_support import SINGLE_NODES
from harness import CHECKOUT, IS_CONTROL, check_promise, run_script, start_cluster

ACTION_PATH = CHECKOUT / ".github/actions/branch/branch.sh"


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.run_command("tenant", "create", "acme")
        cluster.execute_sql("acme", "main", "CREATE TABLE versions (number)", "INSERT INTO versions VALUES (1)")
        token = cluster.call_api("POST", "/v1/tenants/acme/tokens", {"access": "fork"})["token"]

        def run_action(operation: str, branch: str, parent: str, check: bool = True) -> subprocess.CompletedProcess[str]:
            inputs = {"TOKEN": token, "TENANT": "acme", "BRANCH": branch, "PARENT": parent, "TTL_SECONDS": "600", "OPERATION": operation}
            environment = (
                cluster.environment | {f"PAGEFORK_{name}": value for name, value in inputs.items()} | {"GITHUB_OUTPUT": "/dev/null"}
            )
            return subprocess.run(["bash", ACTION_PATH], env=environment, capture_output=True, text=True, check=check)

        run_action("create", "pr-1", "main")
        run_action("create", "pr-2", "pr-1")
        if not IS_CONTROL:
            run_action("recreate", "pr-1", "main")
        cluster.execute_sql("acme", "pr-1", "UPDATE versions SET number = 2")
        result = run_action("reset", "pr-2", "pr-1", check=False)
        check_promise(result.returncode == 0, f"the action exits with {result.returncode}: {result.stdout.strip()}")
        rows = cluster.execute_sql("acme", "pr-2", "SELECT number FROM versions")
        check_promise(rows == [[2]], f"the branch has {rows}, expected its parent's [[2]]")


run_script(main)
