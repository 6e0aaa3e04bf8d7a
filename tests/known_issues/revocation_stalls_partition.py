"""One tenant's request within its quotas does not stall other tenants.

A tenant token has created 99,000 job tokens, which the token list permits, and is revoked. Another tenant of the log partition commits and reads pages
meanwhile. With --control a token without descendants is revoked. An argument gives the length of the chain of creators, from 1 to 7.
"""

import asyncio
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import aiohttp
from access_support import create_tenant, create_token
from harness import ARGUMENTS, IS_CONTROL, Cluster, check_promise, run_script, start_cluster

TOKEN_COUNT = 99_000
CLIENT_COUNT = 100
MAX_LATENCY_SECONDS = 0.1


async def create_job_tokens(cluster: Cluster, token: str) -> None:
    async def run_client() -> None:
        created_count = 0
        while created_count < TOKEN_COUNT // CLIENT_COUNT:
            async with session.post(
                "/v1/tenants/acme/tokens", json={"access": "write", "branch": "main", "ttl_seconds": 86400}
            ) as response:
                assert response.status in (201, 429, 503), await response.text()
                await response.read()
                created_count += response.status == 201

    async with aiohttp.ClientSession(cluster.url, headers={"Authorization": f"Bearer {token}"}) as session:
        await asyncio.gather(*[run_client() for _ in range(CLIENT_COUNT)])


def measure_max_latency(operation: Callable[[], object], duration_seconds: float) -> float:
    deadline, max_seconds = time.monotonic() + duration_seconds, 0.0
    while (start_time := time.monotonic()) < deadline:
        operation()
        max_seconds = max(max_seconds, time.monotonic() - start_time)
    return round(max_seconds, 3)


def main() -> None:
    with start_cluster() as cluster, ThreadPoolExecutor() as executor:
        create_tenant(cluster, "acme")
        quiet_token = create_tenant(cluster, "quiet")
        partition_ids = [cluster.call_api("GET", f"/v1/tenants/{name}")["partition_id"] for name in ["acme", "quiet"]]
        if partition_ids[0] != partition_ids[1]:
            cluster.call_api("POST", "/v1/tenants/quiet/move", {"partition_id": partition_ids[0]})
        cluster.execute_sql("quiet", "main", "CREATE TABLE orders (id)")
        unused_token = create_token(cluster, "acme", "tenant")
        creator = first_creator = create_token(cluster, "acme", "tenant")
        for _ in range(int(ARGUMENTS[0]) - 1 if ARGUMENTS else 0):
            creator = create_token(cluster, "acme", "tenant", token=creator["token"])
        asyncio.run(create_job_tokens(cluster, creator["token"]))
        time.sleep(5)

        operations = [
            lambda: cluster.execute_sql("quiet", "main", "INSERT INTO orders VALUES (1)", token=quiet_token),
            lambda: cluster.call_api("GET", "/v1/tenants/quiet/branches/main/pages/0", token=quiet_token),
        ]
        measurements = [executor.submit(measure_max_latency, operation, 3) for operation in operations]
        time.sleep(0.5)
        cluster.call_api("DELETE", f"/v1/tenants/acme/tokens/{(unused_token if IS_CONTROL else first_creator)['id']}")
        commit_seconds, read_seconds = [measurement.result() for measurement in measurements]
        print(f"commit_seconds={commit_seconds}, read_seconds={read_seconds}")
        check_promise(
            read_seconds < MAX_LATENCY_SECONDS,
            f"during one revocation, another tenant's page read took {read_seconds} s and its commit {commit_seconds} s",
        )


run_script(main, depends_on_timing=True)
