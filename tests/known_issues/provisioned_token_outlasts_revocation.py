"""A tenant's token that a `provisioning` token has obtained outlasts that token's revocation. With --control, the role is `full`."""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import SINGLE_NODES


def main() -> None:
    with start_cluster(*SINGLE_NODES, "--query-nodes", "1") as cluster:
        operator = cluster.call_api("POST", "/v1/admin-tokens", {"name": "signup", "role": "full" if IS_CONTROL else "provisioning"})
        token = cluster.call_api("POST", "/v1/tenants", {"name": "acme"}, token=operator["token"])["token"]
        cluster.call_api("DELETE", f"/v1/admin-tokens/{operator['id']}")
        status, _ = cluster.send_request("GET", "/v1/tenants/acme/branches", token=token)
        check_promise(status == 401, f"the tenant's token gets {status=}")


run_script(main)
