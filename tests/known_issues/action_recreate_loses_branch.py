"""The action keeps a stacked pull request's branch when that branch's parent is deleted.

Usage, from the checkout: action_recreate_loses_branch.py [create|recreate|invalid_ttl] [--control]     (default: every case)

create:      `create` on the existing branch must succeed and renew its TTL, with the old parent or with main.
recreate:    a `recreate` that fails because the parent is gone must leave the branch.
invalid_ttl: a `recreate` that is refused for ttl-seconds=7d must leave the branch.
"""

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster
from workflows_support import run_action


def main() -> None:
    with start_cluster() as cluster:
        cluster.run_command("tenant", "create", "acme")
        token = cluster.call_api("POST", "/v1/tenants/acme/tokens", {"access": "fork"})["token"]
        problems = []
        for case in ARGUMENTS or ["create", "recreate", "invalid_ttl"]:
            parent, branch = f"pr-1-{case}", f"pr-2-{case}"
            run_action(cluster, token, "create", parent).check_returncode()
            run_action(cluster, token, "create", branch, parent=parent).check_returncode()
            cluster.execute_sql("acme", branch, "CREATE TABLE review_data AS SELECT 42 AS value")
            if case != "invalid_ttl" and not IS_CONTROL:
                run_action(cluster, token, "delete", parent).check_returncode()
            if case == "create":
                results = [run_action(cluster, token, "create", branch, parent=name) for name in (parent, "main")]
                if all(result.returncode for result in results):
                    problems.append(f"create: the existing branch cannot be reused: {[result.stdout.strip() for result in results]}")
                continue
            ttl_seconds = "7d" if case == "invalid_ttl" and not IS_CONTROL else "604800"
            result = run_action(cluster, token, "recreate", branch, parent=parent, ttl_seconds=ttl_seconds)
            cluster.send_request("POST", f"/v1/tenants/acme/branches/{branch}/undelete")
            if cluster.send_request("GET", f"/v1/tenants/acme/branches/{branch}")[0] != 200:
                problems.append(f"{case}: the action failed with {result.stdout.strip()!r}, and {branch} is permanently deleted")
        check_promise(not problems, "\n".join(problems))


run_script(main)
