"""In a full audit log, only the administrator with the most events loses some.

An operator purges a tenant. A token with the role `metrics` then sends 51,000 requests, which are all refused.
With --control a tenant's `read` token sends them.
"""

import asyncio

import aiohttp
from access_support import create_tenant, create_token, list_audit_actions
from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster

REQUEST_COUNT = 51_000
CLIENT_COUNT = 100


async def send_refused_requests(cluster: Cluster, token: str) -> None:
    async def run_client() -> None:
        for _ in range(REQUEST_COUNT // CLIENT_COUNT):
            async with session.delete("/v1/tenants/other") as response:
                assert response.status in (403, 429), await response.text()
                await response.read()

    async with aiohttp.ClientSession(cluster.url, headers={"Authorization": f"Bearer {token}"}) as session:
        await asyncio.gather(*[run_client() for _ in range(CLIENT_COUNT)])
    await asyncio.sleep(2)


def main() -> None:
    with start_cluster() as cluster:
        for tenant in ["acme", "other"]:
            create_tenant(cluster, tenant)
        operator_token = cluster.call_api("POST", "/v1/admin-tokens", {"name": "operator", "role": "full"})["token"]
        metrics_token = cluster.call_api("POST", "/v1/admin-tokens", {"name": "prometheus", "role": "metrics"})["token"]
        cluster.call_api("DELETE", "/v1/tenants/acme?purge=true", token=operator_token)
        assert list_audit_actions(cluster, "acme", "admin:operator")
        asyncio.run(send_refused_requests(cluster, create_token(cluster, "other", "read")["token"] if IS_CONTROL else metrics_token))
        check_promise(
            bool(list_audit_actions(cluster, "acme", "admin:operator")),
            "the refused requests of admin:prometheus have evicted the purge by admin:operator",
        )


run_script(main)
