"""`parent_id` and `branch tree` identify a branch's parent.

Usage: backup_loses_parent_id.py [CASE] [--control]     (default: every case)

unrelated:  a backup's restore gives `child` an unrelated branch with its former parent's name. Control: the real parent is undeleted.
lost:       a backup's restore loses a live parent that is newer than `child` and was reset. Control: the parent is not reset.
"""

from harness import ARGUMENTS, IS_CONTROL, Cluster, check_promise, run_script, start_cluster


def get_live_parent(cluster: Cluster, tenant: str, name: str) -> str | None:
    branches = cluster.call_api("GET", f"/v1/tenants/{tenant}/branches")["branches"]
    parent_id = next(branch["parent_id"] for branch in branches if branch["name"] == name)
    return next((branch["name"] for branch in branches if branch["id"] == parent_id), None)


def prepare_case(cluster: Cluster, case: str) -> None:
    path = f"/v1/tenants/{case}/branches"

    def create_branch(name: str, parent: str = "main") -> int:
        timeline_id = cluster.call_api("POST", path, {"name": name, "parent": parent})["timeline_id"]
        cluster.execute_sql(case, name, f"CREATE TABLE table_{timeline_id} (value)")
        return timeline_id

    cluster.run_command("tenant", "create", case)
    if case == "unrelated":
        first_id = create_branch("staging")
        cluster.call_api("DELETE", f"{path}/staging")
        second_id = create_branch("staging")
        create_branch("child", "staging")
        cluster.call_api("DELETE", f"{path}/staging")
        cluster.call_api("POST", f"{path}/staging/undelete", {"timeline_id": second_id if IS_CONTROL else first_id})
    else:
        create_branch("child")
        create_branch("staging")
        cluster.call_api("POST", f"{path}/child/reset", {"source": "staging"})
        if not IS_CONTROL:
            cluster.call_api("POST", f"{path}/staging/reset", {"source": "main"})


def main() -> None:
    cases, problems = ARGUMENTS or ["unrelated", "lost"], []
    with start_cluster() as source, start_cluster() as target:
        for case in cases:
            prepare_case(source, case)
        source.run_command("backup", "create", source.directory / "backup")
        target.run_command("backup", "restore", source.directory / "backup")
        for case in cases:
            expected_parent, parent = get_live_parent(source, case, "child"), get_live_parent(target, case, "child")
            if parent != expected_parent:
                problems.append(
                    f"{case}: the live parent is {parent!r}, expected {expected_parent!r}:\n{target.run_command('branch', 'tree', case).stdout}"
                )
    check_promise(not problems, "\n".join(problems))


run_script(main)
