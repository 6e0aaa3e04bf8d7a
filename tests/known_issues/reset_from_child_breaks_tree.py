"""`branch tree` keeps a branch under its ancestor after the documented rescue procedure.

`staging` is forked from main, and `rescue` from staging. staging is then reset from rescue. --control resets it from main.
"""

import json

from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "staging"})
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "rescue", "parent": "staging"})
        cluster.call_api("POST", "/v1/tenants/acme/branches/staging/reset", {"source": "main" if IS_CONTROL else "rescue"})
        parents = {branch["name"]: branch["parent"] for branch in cluster.call_api("GET", "/v1/tenants/acme/branches")["branches"]}
        tree = cluster.run_command("branch", "tree", "acme").stdout
        depths = {entry["name"]: entry["depth"] for entry in json.loads(cluster.run_command("branch", "tree", "acme", "--json").stdout)}
        check_promise(
            depths["staging"] > 0 and "former rescue" not in tree, f"expected staging below main, got parents {parents} and:\n{tree}"
        )


run_script(main)
