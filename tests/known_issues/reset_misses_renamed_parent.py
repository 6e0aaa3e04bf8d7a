"""A reset's default source is the parent by its ID, whatever its name.

`staging` gets a fork, is reset, deleted, and undeleted with new_name. It keeps its ID. With --control, it is not reset.
"""

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_branch

BRANCHES = "/v1/tenants/acme/branches"


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        create_branch(cluster, "acme", "staging")
        create_branch(cluster, "acme", "feature", "staging")
        if not IS_CONTROL:
            cluster.call_api("POST", f"{BRANCHES}/staging/reset", {})
        cluster.call_api("DELETE", f"{BRANCHES}/staging")
        parent = cluster.call_api("POST", f"{BRANCHES}/staging/undelete", {"new_name": "preview"})
        parent_id = cluster.call_api("GET", f"{BRANCHES}/feature")["parent_id"]
        if parent_id != parent["id"]:
            raise RuntimeError(f"the undeleted branch has id={parent['id']}, expected {parent_id}")
        cluster.execute_sql("acme", "preview", "CREATE TABLE notes AS SELECT 'preview' AS body")
        status, response = cluster.send_request("POST", f"{BRANCHES}/feature/reset", {})
        check_promise(
            status == 200, f"the live branch preview has id={parent_id}, but the reset of its child returned {status}: {response}"
        )
        rows = cluster.execute_sql("acme", "feature", "SELECT body FROM notes")
        check_promise(rows == [["preview"]], f"feature has {rows=}, expected those of preview")


run_script(main)
