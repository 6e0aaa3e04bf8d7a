"""A storage replica with a corrupt block repairs itself, also if it receives commits before the other replicas.

The links from the log nodes to the two intact replicas have a latency of LINK_DELAY_MS. --control adds no latency.
"""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Event, Thread

from harness import IS_CONTROL, Node, check_promise, run_script, wait_until
from node_cluster import NodeCluster, run_program, start_nodes

LINK_DELAY_MS = 100
PROXY_PORT_OFFSET = 2000
WRITER_COUNT = 4
COMMIT_INTERVAL_SECONDS = 0.005
# A failed repair is retried after 10 s.
REPAIR_TIMEOUT_SECONDS = 65


async def forward_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_seconds: float) -> None:
    loop = asyncio.get_running_loop()
    with suppress(OSError):
        while chunk := await reader.read(1 << 16):
            loop.call_later(delay_seconds, writer.write, chunk)
    loop.call_later(delay_seconds, writer.close)


async def run_proxy(target: Node) -> None:
    async def serve_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target["port"])
            await asyncio.gather(
                forward_stream(reader, target_writer, 0 if IS_CONTROL else LINK_DELAY_MS / 1000), forward_stream(target_reader, writer, 0)
            )

    server = await asyncio.start_server(serve_client, "127.0.0.1", target["port"] + PROXY_PORT_OFFSET)
    await server.serve_forever()


def route_through_proxies(cluster: NodeCluster, targets: list[Node]) -> None:
    """Redirects the log nodes' connections to targets, which restart to end the existing connections."""
    run_program("nft", "add table ip proxies; add chain ip proxies output { type nat hook output priority -100; }")
    for target in targets:
        Thread(target=asyncio.run, args=(run_proxy(target),), daemon=True).start()
        for source in cluster.list_nodes("log"):
            run_program(
                "nft",
                f"add rule ip proxies output meta skgid {source['port']} tcp dport {target['port']} dnat to 127.0.0.1:{target['port'] + PROXY_PORT_OFFSET}",
            )
        cluster.kill_node(target)
        cluster.start_node(target)
    cluster.wait_until_balanced()


def main() -> None:
    with start_nodes(storage_flags=("--scrub-interval-ms", "1000")) as cluster:
        node, *intact_nodes = cluster.list_nodes("storage")
        route_through_proxies(cluster, intact_nodes)
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql(
            "acme", "main", "CREATE TABLE counter AS SELECT 0 AS value", "CREATE TABLE items AS SELECT randomblob(20000000) AS content"
        )
        branches = [
            cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": f"fork-{index}", "parent": "main"})["name"]
            for index in range(WRITER_COUNT)
        ]

        def list_large_files() -> list[Path]:
            return [path for path in node["data_dir"].glob("layers/*.layers") if path.stat().st_size > 10_000_000]

        wait_until(list_large_files, 40, "the first flush")
        time.sleep(1)
        stop_event = Event()

        def repeat_commits(branch: str) -> None:
            while not stop_event.wait(COMMIT_INTERVAL_SECONDS):
                cluster.execute_sql("acme", branch, "UPDATE counter SET value = value + 1")

        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            writers = [pool.submit(repeat_commits, branch) for branch in branches]
            try:
                time.sleep(1)
                corrupt_path = list_large_files()[0]
                with open(corrupt_path, "r+b") as layer_file:
                    layer_file.seek(5_000_000)
                    layer_file.write(bytes(16))
                wait_until(lambda: "a segment is damaged" in Path(node["log_file"]).read_text(), 30, "the scrub")
                start_time = time.monotonic()
                while corrupt_path.exists() and time.monotonic() < start_time + REPAIR_TIMEOUT_SECONDS:
                    time.sleep(0.2)
                is_repaired, problems = not corrupt_path.exists(), cluster.get_status()["problems"]
            finally:
                stop_event.set()
        for writer in writers:
            writer.result()
        errors = [line for line in Path(node["log_file"]).read_text().splitlines() if "cannot repair a damaged segment" in line]
        print(f"elapsed_seconds={time.monotonic() - start_time:.1f} failed_repair_count={len(errors)}")
        check_promise(
            is_repaired,
            f"the replica is corrupt {REPAIR_TIMEOUT_SECONDS} s after the scrub, with problems={problems} and last_error={errors[-1:]}",
        )


run_script(main)
