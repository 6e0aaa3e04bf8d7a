"""Revoking a token also revokes the tokens that were created from it.

A named admin token with the role `full` creates a tenant token, and is revoked. With --control the creator is a tenant token.
"""

import time

from access_support import create_tenant, create_token
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "acme")
        if IS_CONTROL:
            creator, path = create_token(cluster, "acme", "tenant"), "/v1/tenants/acme/tokens"
        else:
            creator, path = cluster.call_api("POST", "/v1/admin-tokens", {"name": "contractor", "role": "full"}), "/v1/admin-tokens"
        token = create_token(cluster, "acme", "tenant", token=creator["token"])
        cluster.call_api("DELETE", f"{path}/{creator['id']}")
        time.sleep(6)
        status, _ = cluster.send_request("POST", "/v1/tenants/acme/branches", token=token["token"])
        creator_ids = [
            entry["creator_id"] for entry in cluster.call_api("GET", "/v1/tenants/acme/tokens")["tokens"] if entry["id"] == token["id"]
        ]
        check_promise(
            status == 401,
            f"6 s after its creator's revocation, the token's fork got status {status}; the list has creator_ids={creator_ids}",
        )


run_script(main)
