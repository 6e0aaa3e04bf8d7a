"""A purge is an audit event, whatever another tenant sends.

While the controllers are paused, one tenant's `read` token sends 17,000 refused requests. Another tenant then purges a branch.
With --control it sends 1,000.
"""

import asyncio
import signal
from contextlib import suppress

import aiohttp
from access_support import create_tenant, create_token, list_audit_actions
from harness import IS_CONTROL, Cluster, check_promise, run_script, signal_node, start_cluster, wait_until

CLIENT_COUNT = 500
REQUEST_COUNT = 1000 if IS_CONTROL else 17_000


async def send_refused_requests(cluster: Cluster, token: str) -> None:
    async def run_client() -> None:
        for _ in range(REQUEST_COUNT // CLIENT_COUNT):
            async with session.delete("/v1/tenants/other") as response:
                await response.read()

    async with aiohttp.ClientSession(
        cluster.url, headers={"Authorization": f"Bearer {token}"}, connector=aiohttp.TCPConnector(limit=0)
    ) as session:
        await asyncio.gather(*[run_client() for _ in range(CLIENT_COUNT)])


def main() -> None:
    with start_cluster() as cluster:
        for tenant in ["acme", "other"]:
            create_tenant(cluster, tenant)
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "staging"})
        token, read_token = create_token(cluster, "acme", "tenant"), create_token(cluster, "other", "read")["token"]
        for node in cluster.list_nodes("controller"):
            signal_node(node, signal.SIGSTOP)
        asyncio.run(send_refused_requests(cluster, read_token))
        status, _ = cluster.send_request("DELETE", "/v1/tenants/acme/branches/staging?purge=true", token=token["token"])
        for node in cluster.list_nodes("controller"):
            signal_node(node, signal.SIGCONT)

        def has_event() -> bool:
            with suppress(RuntimeError):
                return bool(list_audit_actions(cluster, "acme", f"token:{token['id']}"))
            return False

        with suppress(TimeoutError):
            wait_until(has_event, 30, "the event's delivery")
        assert len(cluster.call_api("GET", "/v1/audit?tenant=other")["events"]) > 2, "the queue has delivered nothing"
        check_promise(status != 204 or has_event(), "the purge succeeded, and has no event 30 s after the controllers have resumed")


run_script(main)
