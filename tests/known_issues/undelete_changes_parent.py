"""The tree does not show a branch below an unrelated one that took its parent's name.

--control restores the real parent under that name.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster

BRANCHES = "/v1/tenants/acme/branches"


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        unrelated = cluster.call_api("POST", BRANCHES, {"name": "staging"})
        cluster.call_api("DELETE", f"{BRANCHES}/staging")
        parent = cluster.call_api("POST", BRANCHES, {"name": "staging"})
        cluster.call_api("POST", BRANCHES, {"name": "child", "parent": "staging"})
        cluster.call_api("DELETE", f"{BRANCHES}/staging")
        restored = parent if IS_CONTROL else unrelated
        cluster.call_api("POST", f"{BRANCHES}/staging/undelete", {"timeline_id": restored["timeline_id"]})
        lines = cluster.run_command("branch", "tree", "acme").stdout.splitlines()
        child_column = next(line.index("child") for line in lines if "child" in line)
        staging_column = next(line.index("staging") for line in lines if "staging" in line and "child" not in line)
        check_promise((child_column > staging_column) == (restored is parent), f"the tree shows a wrong parent of child: {lines}")


run_script(main)
