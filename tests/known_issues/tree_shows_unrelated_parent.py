"""`branch tree` shows a branch only under the branch that it came from.

The parent's name is reused, and the child is then reset to a position of its own history.
"""

import json

from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.run_command("tenant", "create", "acme")
        cluster.run_command("branch", "create", "acme", "staging")
        child = json.loads(cluster.run_command("branch", "create", "acme", "child", "--parent", "staging", "--json").stdout)
        cluster.run_command("branch", "delete", "acme", "staging")
        cluster.run_command("branch", "create", "acme", "staging")
        if not IS_CONTROL:
            cluster.run_command("branch", "reset", "acme", "child", "--lsn", str(child["head_lsn"]))
        depths = {entry["name"]: entry["depth"] for entry in json.loads(cluster.run_command("branch", "tree", "acme", "--json").stdout)}
        tree = cluster.run_command("branch", "tree", "acme").stdout
        check_promise(depths["child"] <= depths["staging"], f"child is shown under a newer, unrelated staging:\n{tree}")


run_script(main)
