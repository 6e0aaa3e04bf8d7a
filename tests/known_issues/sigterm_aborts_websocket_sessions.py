"""On SIGTERM, a query node waits for a PostgreSQL statement on TCP, but aborts one on the WebSocket at /v2 at once."""

import signal
import struct
from concurrent.futures import ThreadPoolExecutor

from applications_support import format_url, run_sql
from harness import IS_CONTROL, Cluster, check_promise, run_script, signal_node, start_cluster, wait_until
from reports_support import create_postgres_tenant
from websockets.sync.client import connect

STATEMENT = "INSERT INTO orders SELECT 1 FROM pg_sleep(5)"


def encode_message(message_type: bytes, body: bytes) -> bytes:
    return message_type + struct.pack("!I", len(body) + 4) + body


def run_through_websocket(cluster: Cluster) -> None:
    """Runs STATEMENT as Pool and Client of @neondatabase/serverless do. Raises on an ErrorResponse."""
    with connect(f"{cluster.url.replace('http', 'ws')}/v2", proxy=None) as socket:

        def exchange_messages(request: bytes, last_response_type: bytes) -> None:
            socket.send(request)
            buffer, message_type = b"", b""
            while message_type != last_response_type:
                while len(buffer) < 5 or len(buffer) <= int.from_bytes(buffer[1:5]):
                    buffer += socket.recv(60)
                end_offset = 1 + int.from_bytes(buffer[1:5])
                message_type, body, buffer = buffer[:1], buffer[5:end_offset], buffer[end_offset:]
                if message_type == b"E":
                    raise RuntimeError(" ".join(field[1:] for field in body.decode().split("\0") if field[:1] in ("C", "M")))

        exchange_messages(encode_message(b"", b"\0\3\0\0user\0shop~main\0\0"), b"R")
        exchange_messages(encode_message(b"p", cluster.admin_token.encode() + b"\0"), b"Z")
        exchange_messages(encode_message(b"Q", STATEMENT.encode() + b"\0"), b"Z")


def main() -> None:
    with start_cluster() as cluster, ThreadPoolExecutor() as executor:
        create_postgres_tenant(cluster, "shop", 18)
        url = format_url(cluster, "shop~main")
        run_sql(url, "CREATE TABLE orders (id integer)")
        future = executor.submit(run_sql, url, STATEMENT) if IS_CONTROL else executor.submit(run_through_websocket, cluster)
        wait_until(lambda: run_sql(url, "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), 30, "start of the statement")
        signal_node(cluster.list_nodes("query")[0], signal.SIGTERM)
        check_promise(future.exception() is None, f"SIGTERM aborted a statement of 5 s: {future.exception()}")


run_script(main)
