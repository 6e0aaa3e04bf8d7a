"""The deletion of a branch that is not a throwaway is an audit event.

A permanent branch gets a TTL, and a fork with `replace` then deletes it. With --control a DELETE request does.
"""

from access_support import create_tenant, create_token, list_audit_actions
from harness import IS_CONTROL, check_promise, run_script, start_cluster

BRANCHES_PATH = "/v1/tenants/acme/branches"


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "acme")
        cluster.call_api("POST", BRANCHES_PATH, {"name": "staging"})
        cluster.execute_sql("acme", "staging", "CREATE TABLE orders (id)")
        cluster.call_api("PATCH", f"{BRANCHES_PATH}/staging", {"ttl_seconds": 30 * 86400})
        token = create_token(cluster, "acme", "tenant")
        if IS_CONTROL:
            cluster.call_api("DELETE", f"{BRANCHES_PATH}/staging", token=token["token"])
        else:
            cluster.send_request("POST", BRANCHES_PATH, {"name": "staging", "replace": True}, token=token["token"])
        deleted_names = [branch["name"] for branch in cluster.call_api("GET", f"{BRANCHES_PATH}?deleted=true")["branches"]]
        actions = list_audit_actions(cluster, "acme", f"token:{token['id']}")
        check_promise(bool(actions) or not deleted_names, f"the token has deleted {deleted_names}, and has no audit event")


run_script(main)
