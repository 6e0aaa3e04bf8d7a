"""A request with an Idempotency-Key has one outcome: after a definite error, it must not apply.

A branch's purge gets 404 because its tenant is deleted. A delayed copy arrives after the tenant's undelete. The control omits that copy.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster

BRANCH_PATH = "/v1/tenants/acme/branches/staging"
HEADERS = {"Idempotency-Key": "purge-1"}


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "staging"})
        cluster.call_api("DELETE", "/v1/tenants/acme")
        status, _ = cluster.send_request("DELETE", f"{BRANCH_PATH}?purge=true", headers=HEADERS)
        assert status == 404, f"the first copy returned {status}"
        cluster.call_api("POST", "/v1/tenants/acme/undelete")
        if not IS_CONTROL:
            cluster.send_request("DELETE", f"{BRANCH_PATH}?purge=true", headers=HEADERS)
        check_promise(cluster.send_request("GET", BRANCH_PATH)[0] == 200, "the purge applied after its key had returned 404")


run_script(main)
