"""A reset without a source fails after the parent was recreated under its name. --control omits the recreation."""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import SINGLE_NODES

BRANCHES_PATH = "/v1/tenants/acme/branches"


def main() -> None:
    with start_cluster(*SINGLE_NODES, "--query-nodes", "1") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.call_api("POST", BRANCHES_PATH, {"name": "staging"})
        cluster.call_api("POST", BRANCHES_PATH, {"name": "feature", "parent": "staging"})
        if not IS_CONTROL:
            cluster.call_api("DELETE", f"{BRANCHES_PATH}/staging")
            cluster.call_api("POST", BRANCHES_PATH, {"name": "staging"})
        status, response = cluster.send_request("POST", f"{BRANCHES_PATH}/feature/reset", {})
        check_promise(status != 404, f"the reset returned {status}: {response}")
        assert status == 200, response


run_script(main)
