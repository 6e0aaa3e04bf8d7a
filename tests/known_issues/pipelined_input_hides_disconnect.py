"""An endless write keeps the write lock after its client's disconnect, if the client has filled the socket with pipelined requests.

With --control, the client pipelines one request.
"""

import json
import socket
from contextlib import suppress
from urllib.parse import urlsplit

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster, wait_until
from isolation_support import create_tenant
from query_node_support import try_sqlite_query

ENDLESS_WRITE = "INSERT INTO items WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT i FROM n WHERE i < 0"
# The node polls for a disconnect every 5 s.
RELEASE_TIMEOUT_MILLISECONDS = 11000


def encode_request(token: str, sql: str) -> bytes:
    body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]})
    headers = f"Host: localhost\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}"
    return f"POST /db/acme/main/v3/pipeline HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode()


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        token = create_tenant(cluster, "acme", quota={"sql_cpu_millis_per_second": 300})
        cluster.execute_sql("acme", "main", "CREATE TABLE items (id)")

        def is_locked(timeout_milliseconds: int) -> bool:
            statements = [f"PRAGMA busy_timeout = {timeout_milliseconds}", "BEGIN IMMEDIATE", "ROLLBACK"]
            return "SQLITE_BUSY" in try_sqlite_query(cluster, "acme", "main", *statements)

        address = urlsplit(cluster.url)
        with socket.create_connection((address.hostname, address.port), timeout=1) as connection:
            connection.sendall(encode_request(token, ENDLESS_WRITE))
            wait_until(lambda: is_locked(200), 30, "the write's start")
            with suppress(TimeoutError):
                connection.sendall(encode_request(token, "SELECT 1") * (1 if IS_CONTROL else 50000))
        has_lock = is_locked(RELEASE_TIMEOUT_MILLISECONDS)
        cluster.kill_node(cluster.list_nodes("query")[0])
        check_promise(not has_lock, f"the statement holds the write lock {RELEASE_TIMEOUT_MILLISECONDS} ms after the disconnect")


run_script(main)
