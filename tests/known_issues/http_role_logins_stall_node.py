"""A tenant above its CPU quota is slowed, and other tenants keep their page read latency.

A PostgreSQL tenant with a quota of a fifth of a core sends SELECT 1 to POST /sql from 64 clients, as a role whose password was set with
scram_iterations=100000. Another tenant reads pages meanwhile. With --control the password has the default of 4,096 iterations.
"""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import aiohttp
from access_support import create_neon_headers, create_tenant, run_sql
from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster

CLIENT_COUNT = 64
DURATION_SECONDS = 10
# Ten times the promised latency, so that a busy machine does not fail the control.
MAX_LATENCY_SECONDS = 0.2


async def run_load(cluster: Cluster) -> None:
    async def run_client() -> None:
        while time.monotonic() < deadline:
            async with session.post("/sql", json={"query": "SELECT 1"}) as response:
                await response.read()

    deadline = time.monotonic() + DURATION_SECONDS
    async with aiohttp.ClientSession(cluster.url, headers=create_neon_headers("shop~main~~app", "secret")) as session:
        await asyncio.gather(*[run_client() for _ in range(CLIENT_COUNT)])


def main() -> None:
    with start_cluster() as cluster, ThreadPoolExecutor() as executor:
        quiet_token = create_tenant(cluster, "quiet")
        cluster.execute_sql("quiet", "main", "CREATE TABLE orders (id)")
        token = create_tenant(cluster, "shop", 18, quota={"sql_cpu_millis_per_second": 200, "max_connections": 2})
        run_sql(
            cluster,
            "shop~main",
            token,
            f"SET scram_iterations = {4096 if IS_CONTROL else 100_000}",
            "CREATE ROLE app LOGIN PASSWORD 'secret'",
        )
        run_sql(cluster, "shop~main~~app", "secret", "SELECT 1")
        load, latencies = executor.submit(asyncio.run, run_load(cluster)), []
        while not load.done():
            start_time = time.monotonic()
            cluster.call_api("GET", "/v1/tenants/quiet/branches/main/pages/0", token=quiet_token)
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.02)
        load.result()
        latencies.sort()
        median_seconds, p99_seconds = latencies[len(latencies) // 2], latencies[len(latencies) * 99 // 100]
        description = (
            f"another tenant's {len(latencies)} page reads had a median of {median_seconds:.3f} s and a p99 of {p99_seconds:.3f} s"
        )
        print(description)
        check_promise(p99_seconds < MAX_LATENCY_SECONDS, description)


run_script(main, depends_on_timing=True)
