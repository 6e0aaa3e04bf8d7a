"""A password that a reset gave to the protected main opens a detached fork of main, and a grandchild whose parent was reset.

With --control, the password is set on main itself.
"""

import psycopg
from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_branch, create_tenant, run_sql

BRANCHES_PATH = "/v1/tenants/shop/branches"


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        create_tenant(cluster, "shop", 18)
        create_branch(cluster, "shop", "staging")
        cluster.call_api("PATCH", BRANCHES_PATH + "/main", {"protected": False})
        run_sql(cluster, "shop", "main" if IS_CONTROL else "staging", "CREATE ROLE app LOGIN PASSWORD 'secret'")
        if not IS_CONTROL:
            cluster.call_api("POST", BRANCHES_PATH + "/main/reset", {"source": "staging"})
        cluster.call_api("PATCH", BRANCHES_PATH + "/main", {"protected": True})
        create_branch(cluster, "shop", "detached", orphan=True)
        create_branch(cluster, "shop", "child")
        create_branch(cluster, "shop", "grandchild", "child")

        def is_accepted(branch: str) -> bool:
            try:
                run_sql(cluster, "shop", f"{branch}~~app", "SELECT 1", password="secret")
            except psycopg.OperationalError:
                return False
            return True

        assert is_accepted("main") and not is_accepted("grandchild")
        cluster.call_api("POST", BRANCHES_PATH + "/child/reset", {"source": "staging"})
        open_branches = [branch for branch in ("detached", "grandchild") if is_accepted(branch)]
        check_promise(not open_branches, f"the password of the protected main opens {open_branches}")


run_script(main)
