"""What a token cannot see looks missing.

A fork token for `main` asks for the name `customers`, while a branch that it cannot see has that prefix. With --control it
asks for another name.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from isolation_support import create_tenant, create_token

HIDDEN_NAME = "customers/globex-acquisition"


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "acme")
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": HIDDEN_NAME})
        token = create_token(cluster, "acme", "fork", branch="main")["token"]
        assert HIDDEN_NAME not in str(cluster.call_api("GET", "/v1/tenants/acme/branches", token=token))
        response = cluster.send_request("POST", "/v1/tenants/acme/branches", {"name": "other" if IS_CONTROL else "customers"}, token=token)
        check_promise(HIDDEN_NAME not in str(response), f"the response names a branch that the token cannot see: {response}")


run_script(main)
