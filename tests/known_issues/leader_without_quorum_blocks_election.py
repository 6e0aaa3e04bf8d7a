"""Requests succeed while a majority of a tenant's log replicas reach each other.

Usage: leader_without_quorum_blocks_election.py [cut_links | slow_links] [--control]

cut_links   Five replicas. One is down, and the leader reaches only one of the other three, which all reach each other.
slow_links  Three replicas. The leader's connections to its followers have a round trip of 360 ms.

--control cuts the leader off from every follower instead, which is the larger fault.
"""

import asyncio
import threading
import time
from contextlib import suppress

from harness import ARGUMENTS, IS_CONTROL, Node, check_promise, run_script, wait_until
from node_cluster import NodeCluster, run_program, start_nodes

PARTITION_ID = 1
ONE_WAY_DELAY_SECONDS = 0.18
PROXY_PORT_OFFSET = 2000
RECOVERY_TIMEOUT_SECONDS = 30
delay_enabled = threading.Event()


async def copy_with_delay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    loop = asyncio.get_running_loop()
    with suppress(OSError):
        while data := await reader.read(1 << 16):
            loop.call_later(ONE_WAY_DELAY_SECONDS if delay_enabled.is_set() else 0, writer.write, data)
    loop.call_later(ONE_WAY_DELAY_SECONDS, writer.close)


async def serve_delay_proxy(port: int) -> None:
    async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(copy_with_delay(reader, target_writer), copy_with_delay(target_reader, writer))

    await (await asyncio.start_server(handle_connection, "127.0.0.1", port + PROXY_PORT_OFFSET)).serve_forever()


def delay_links(cluster: NodeCluster, leader: Node, followers: list[Node]) -> None:
    """Restarts the leader, so that its connections pass through proxies, and delays them once it leads again."""
    run_program("nft", "add table ip proxies; add chain ip proxies output { type nat hook output priority -100; }")
    for port in [node["port"] for node in followers]:
        threading.Thread(target=asyncio.run, args=[serve_delay_proxy(port)], daemon=True).start()
        run_program(
            "nft", f"add rule ip proxies output meta skgid {leader['port']} tcp dport {port} redirect to :{port + PROXY_PORT_OFFSET}"
        )
    cluster.kill_node(leader)
    wait_until(lambda: cluster.find_leader(PARTITION_ID) is not leader, 30, "an election")
    cluster.start_node(leader)
    wait_until(lambda: cluster.find_leader(PARTITION_ID) is leader, 60, "the return of leadership")
    cluster.execute_sql("acme", "main", "INSERT INTO t VALUES (0)")
    delay_enabled.set()


def main() -> None:
    has_slow_links = ARGUMENTS == ["slow_links"]
    replica_count = 3 if has_slow_links else 5
    with start_nodes("--partitions", "1", "--log-replicas", str(replica_count), log_count=replica_count) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)")
        leader = cluster.wait_for_preferred_leader(PARTITION_ID)
        followers = [node for node in cluster.list_nodes("log") if node is not leader]
        if not has_slow_links:
            cluster.kill_node(followers.pop())
        if has_slow_links and not IS_CONTROL:
            delay_links(cluster, leader, followers)
        else:
            for node in followers if IS_CONTROL else followers[1:]:
                cluster.cut_link(leader, node)
        time.sleep(2)

        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while (result := cluster.try_sql("acme", "INSERT INTO t VALUES (1)")) != []:
            check_promise(time.monotonic() < deadline, f"no commit succeeded in {RECOVERY_TIMEOUT_SECONDS} s; the last returned {result}")


run_script(main, depends_on_timing=True)
