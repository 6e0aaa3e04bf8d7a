"""A reset from a descendant, and the undo of a reset, keep the branch's parent.

Usage: reset_adopts_descendant_as_parent.py [expired] [renamed] [undo] [--control]     (default: every case)
`staging` is a fork of `main`. Each case ends with a reset of `staging` without a source, which must give it the rows of `main`.
  expired: staging is reset from its grandchild, after the TTL of the branch between them has ended. The control's TTL is longer.
  renamed: the branch between them was reset, deleted, and undeleted with new_name. The control undeletes it under its own name.
  undo:    a reset of staging is undone as docs/reference/api.md describes. The control does not undo it.
"""

from backup_support import SINGLE_NODES
from harness import ARGUMENTS, IS_CONTROL, Cluster, check_promise, run_script, start_cluster, wait_until
from postgres_support import create_branch


def run_case(cluster: Cluster, case: str) -> str | None:
    branches = f"/v1/tenants/{case}/branches"
    cluster.call_api("POST", "/v1/tenants", {"name": case})
    cluster.execute_sql(case, "main", "CREATE TABLE notes AS SELECT 'old main' AS body")
    create_branch(cluster, case, "staging")
    if case == "undo":
        cluster.execute_sql(case, "staging", "UPDATE notes SET body = 'old staging'")
        cluster.call_api("POST", f"{branches}/staging/reset", {})
        if not IS_CONTROL:
            cluster.call_api("POST", f"{branches}/staging/undelete", {"new_name": "restored"})
            cluster.call_api("POST", f"{branches}/staging/reset", {"source": "restored"})
    else:
        create_branch(cluster, case, "feature", "staging", **({"ttl_seconds": 3600 if IS_CONTROL else 3} if case == "expired" else {}))
        if case == "renamed":
            cluster.call_api("POST", f"{branches}/feature/reset", {})
        create_branch(cluster, case, "fix", "feature")
        if case == "renamed":
            cluster.call_api("DELETE", f"{branches}/feature")
            cluster.call_api("POST", f"{branches}/feature/undelete", {"new_name": "feature" if IS_CONTROL else "feature-2"})
        elif not IS_CONTROL:
            wait_until(lambda: cluster.send_request("GET", f"{branches}/feature")[0] == 404, 30, "the expiry of feature")
        cluster.call_api("POST", f"{branches}/staging/reset", {"source": "fix"})
        cluster.execute_sql(case, "fix", "UPDATE notes SET body = 'later experiment in fix'")
    cluster.execute_sql(case, "main", "UPDATE notes SET body = 'current main'")
    parent = cluster.call_api("POST", f"{branches}/staging/reset", {})["parent"]
    rows = cluster.execute_sql(case, "staging", "SELECT body FROM notes")
    return None if rows == [["current main"]] else f"{case}: staging has parent={parent!r} and {rows=}, expected those of main"


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        problems = [problem for case in ARGUMENTS or ["expired", "renamed", "undo"] if (problem := run_case(cluster, case))]
        check_promise(not problems, "\n".join(problems))


run_script(main)
