"""The first 100 requests of a revoked token are audit events.

A revoked named admin token tries to purge a tenant. With --control a revoked tenant token does.
"""

from access_support import create_tenant, create_token
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "acme")
        if IS_CONTROL:
            token, path = create_token(cluster, "acme", "tenant"), "/v1/tenants/acme/tokens"
        else:
            token, path = cluster.call_api("POST", "/v1/admin-tokens", {"name": "operator", "role": "full"}), "/v1/admin-tokens"
        cluster.call_api("DELETE", f"{path}/{token['id']}")
        status, _ = cluster.send_request("DELETE", "/v1/tenants/acme?purge=true", token=token["token"])
        assert status in (401, 403)
        actions = [event["action"] for event in cluster.call_api("GET", "/v1/audit")["events"]]
        check_promise("DELETE /v1/tenants/acme?purge=true" in actions, f"the revoked token's attempt has no event: {actions}")


run_script(main)
