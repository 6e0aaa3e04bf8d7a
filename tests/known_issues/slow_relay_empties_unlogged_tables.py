"""A login replaces a PostgreSQL branch's working owner if it reaches that node only through slow links to the log.

With --control, those links have no delay.
"""

import asyncio
import threading
from contextlib import suppress

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import FIRST_PORT, start_nodes
from postgres_support import create_tenant, open_session, run_sql

PROXY_PORT_OFFSET = 2000
ONE_WAY_DELAY_SECONDS = 0.15
is_delayed = threading.Event()


async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError):
        while data := await reader.read(1 << 16):
            if is_delayed.is_set():
                asyncio.get_running_loop().call_later(ONE_WAY_DELAY_SECONDS, writer.write, data)
            else:
                writer.write(data)
    writer.close()


async def run_proxy(port: int) -> None:
    async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(copy_bytes(reader, node_writer), copy_bytes(node_reader, writer))
        writer.close()

    await (await asyncio.start_server(forward_connection, "127.0.0.1", port + PROXY_PORT_OFFSET)).serve_forever()


def main() -> None:
    with start_nodes(
        "--log-replicas", "1", controller_count=1, log_count=0, query_count=2, query_flags=("--postgres-no-cgroups",), is_complete=False
    ) as cluster:
        port = FIRST_PORT + len(cluster.nodes)
        threading.Thread(target=asyncio.run, args=[run_proxy(port)], daemon=True).start()
        cluster.add_node("log", advertise=f"127.0.0.1:{port + PROXY_PORT_OFFSET}")
        cluster.wait_until_balanced()
        create_tenant(cluster, "shop", 18)
        with open_session(cluster, "shop") as session:
            session.execute("CREATE UNLOGGED TABLE items AS SELECT 1")
            cluster.cut_link(*cluster.list_nodes("query"))
            if not IS_CONTROL:
                is_delayed.set()
            rows = run_sql(cluster, "shop", "main", "TABLE items", node_index=1)
        check_promise(rows == [(1,)], f"expected one unlogged row, got {rows}")


run_script(main, depends_on_timing=True)
