"""A storage node stays within its memory budget with many segments and many idle branches.

The database has 800 segments, as one of 200 GB has with the default segment size. The control creates no idle branches.
"""

import asyncio
import time
from pathlib import Path

import aiohttp
from harness import IS_CONTROL, Cluster, Node, check_promise, run_script, start_cluster
from storage_support import configure_controllers, restart_node

BUDGET_MEBIBYTES = 256
BRANCH_COUNT = 0 if IS_CONTROL else 80_000
SEGMENT_COUNT = 800
PAGES_PER_SEGMENT = 8


async def create_branches(cluster: Cluster) -> None:
    async with aiohttp.ClientSession(cluster.url, headers={"Authorization": f"Bearer {cluster.admin_token}"}) as session:

        async def create_share(branch_count: int) -> None:
            for _ in range(branch_count):
                async with session.post("/v1/tenants/acme/branches", json={}) as response:
                    response.raise_for_status()

        await asyncio.gather(*(create_share(BRANCH_COUNT // 100) for _ in range(100)))


def get_resident_mebibytes(node: Node) -> int:
    lines = Path(f"/proc/{node['pid']}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("RssAnon"))


def wait_for_collection(nodes: list[Node]) -> None:
    """Returns once the layer files are unchanged for longer than the flush age and two sweeps."""
    previous_paths = None
    for _ in range(8):
        paths = {path for node in nodes for path in Path(node["data_dir"]).rglob("*.layers")}
        if paths == previous_paths:
            return
        previous_paths = paths
        time.sleep(25)


def main() -> None:
    with start_cluster("--memory-budget", f"{BUDGET_MEBIBYTES}MiB") as cluster:
        configure_controllers(cluster, "--segment-size", f"{4 * PAGES_PER_SEGMENT}KiB")
        cluster.call_api("POST", "/v1/tenants", {"name": "acme", "quota": {"branch_ops_per_second": 100_000}})
        cluster.execute_sql(
            "acme",
            "main",
            "CREATE TABLE t (v)",
            f"WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {SEGMENT_COUNT * PAGES_PER_SEGMENT}) INSERT INTO t SELECT randomblob(3000) FROM s",
        )
        asyncio.run(create_branches(cluster))
        # One purged fork leaves garbage in every segment.
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "migration"})
        cluster.execute_sql("acme", "migration", "UPDATE t SET v = randomblob(3000)")
        cluster.call_api("DELETE", "/v1/tenants/acme/branches/migration?purge=true")
        nodes = cluster.list_nodes("storage")
        wait_for_collection(nodes)

        print("before the restart:", [get_resident_mebibytes(node) for node in nodes], "MiB")
        for node in nodes:
            restart_node(cluster, node)
        time.sleep(3)
        for _ in range(2):
            cluster.call_api("GET", "/v1/tenants/acme/branches/main/database")
        time.sleep(15)
        resident_mebibytes = [get_resident_mebibytes(node) for node in nodes]
        print("15 s after reading main:", resident_mebibytes, "MiB")
        check_promise(max(resident_mebibytes) <= BUDGET_MEBIBYTES, f"{resident_mebibytes=} exceeds {BUDGET_MEBIBYTES=}")


run_script(main, depends_on_timing=True)
