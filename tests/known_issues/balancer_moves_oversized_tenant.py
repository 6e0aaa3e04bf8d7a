"""The controller does not move a tenant with over 32 MiB of metadata.

Two busy tenants share a partition. The one with the lower request rate has 50,000 branches with names of 255 bytes, the documented limit.
--control uses short names, so that the tenant may move.
"""

import asyncio
import re
import time
from pathlib import Path
from typing import Any

import aiohttp
from harness import IS_CONTROL, check_promise, run_script
from moves_support import create_tenant_in_partition, move_tenant
from node_cluster import NodeCluster, start_nodes

BRANCH_COUNT = 50_000
NAME_BYTES = 8 if IS_CONTROL else 255
MAX_METADATA_BYTES = 32 << 20
LOAD_SECONDS = 100
# The balancer's threshold for two worker threads is 4,000.
MIN_REQUEST_RATE = 6000
STATEMENTS_PER_REQUEST = 50


def list_moves(cluster: NodeCluster, tenant_id: int) -> list[tuple[str, str]]:
    """Returns size_bytes and the pause of each move that a log node has logged."""
    text = "".join(Path(node["log_file"]).read_text() for node in cluster.list_nodes("log"))
    return re.findall(rf"moved a tenant tenant_id={tenant_id} .*size_bytes=(\d+) pause=(\S+)", text)


async def run_load(cluster: NodeCluster, large_tenant: dict[str, Any], dominant_tenant: dict[str, Any]) -> None:
    async with aiohttp.ClientSession(cluster.url, raise_for_status=True) as session:

        async def post_json(tenant: dict[str, Any], path: str, body: Any) -> None:
            async with session.post(path, json=body, headers={"Authorization": f"Bearer {tenant['token']}"}) as response:
                await response.read()

        path, parent_name, indexes = f"/v1/tenants/{large_tenant['name']}/branches", "p" * NAME_BYTES, iter(range(BRANCH_COUNT))
        await post_json(large_tenant, path, {"name": parent_name})

        async def create_branches() -> None:
            for index in indexes:
                await post_json(large_tenant, path, {"name": f"b{index}-".ljust(NAME_BYTES, "x"), "parent": parent_name})

        await asyncio.gather(*[create_branches() for _ in range(100)])

        async def read_rows(tenant: dict[str, Any]) -> None:
            requests = [{"type": "execute", "stmt": {"sql": "SELECT id FROM items"}}] * STATEMENTS_PER_REQUEST + [{"type": "close"}]
            while True:
                await post_json(tenant, f"/db/{tenant['name']}/main/v3/pipeline", {"requests": requests})

        readers = [asyncio.create_task(read_rows(tenant)) for tenant in [large_tenant] * 3 + [dominant_tenant] * 21]
        deadline = time.monotonic() + LOAD_SECONDS
        while time.monotonic() < deadline and not list_moves(cluster, large_tenant["id"]):
            finished_readers, _ = await asyncio.wait(readers, timeout=1, return_when=asyncio.FIRST_EXCEPTION)
            for reader in finished_readers:
                reader.result()
        for reader in readers:
            reader.cancel()


def main() -> None:
    with start_nodes() as cluster:
        large_tenant = create_tenant_in_partition(cluster, "large", 1, quota={"branch_ops_per_second": 100_000})
        dominant_tenant = create_tenant_in_partition(cluster, "dominant", 2)
        # The controller does not move it again within 10 minutes.
        move_tenant(cluster, dominant_tenant["name"], 1)
        for tenant in [large_tenant, dominant_tenant]:
            cluster.execute_sql(tenant["name"], "main", "CREATE TABLE items AS SELECT 1 AS id")
        asyncio.run(run_load(cluster, large_tenant, dominant_tenant))
        moves = list_moves(cluster, large_tenant["id"])
        request_rate = cluster.get_status()["partitions"][0]["requests_per_second"]
        print(f"moves={moves} request_rate={request_rate}")
        if not moves and (IS_CONTROL or request_rate < MIN_REQUEST_RATE):
            raise RuntimeError(f"request_rate={request_rate} caused no move within {LOAD_SECONDS} s")
        check_promise(
            all(int(size_bytes) <= MAX_METADATA_BYTES for size_bytes, _ in moves),
            f"the controller moved the tenant by itself, with (size_bytes, pause)={moves}",
        )


run_script(main)
