"""A vanished client holds the write lock for 10 s.

A program scans a table inside BEGIN IMMEDIATE through the extension. Its link, a TCP proxy with Ethernet's segment size,
stops delivering in the middle of a response. In the control it stops between two requests.
The script runs in a network namespace of its own with loss-based congestion control, because on loopback BBR grows the
send buffer beyond the longest response.
"""

import multiprocessing
import os
import signal
import socket
import sys
import threading
import time
from urllib.parse import urlsplit

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster
from sqlite_support import format_branch_uri, load_extension, open_connection

STALL_OFFSET_BYTES = 3 << 20
BUSY_TIMEOUT_SECONDS = 60


def scan_in_transaction(uri: str) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    load_extension()
    connection = open_connection(uri)
    connection.execute("BEGIN IMMEDIATE")
    connection.execute("SELECT sum(length(body)) FROM documents").fetchall()


def run_proxy(listener: socket.socket, upstream: socket.socket, stalled: threading.Event) -> None:
    client, _ = listener.accept()
    delivered_bytes = 0

    def forward_requests() -> None:
        while request := client.recv(65536):
            if delivered_bytes >= STALL_OFFSET_BYTES:
                stalled.set()
                if IS_CONTROL:
                    continue
            upstream.sendall(request)

    threading.Thread(target=forward_requests, daemon=True).start()
    while (response := upstream.recv(16384)) and not stalled.is_set():
        delivered_bytes += len(response)
        client.sendall(response)


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        numbers = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 3000)"
        cluster.execute_sql(
            "acme", "main", "CREATE TABLE documents (body)", f"{numbers} INSERT INTO documents SELECT zeroblob(3500) FROM n"
        )

        listener = socket.create_server(("127.0.0.1", 0))
        uri = format_branch_uri(cluster, "acme", url=f"http://127.0.0.1:{listener.getsockname()[1]}")
        multiprocessing.get_context("fork").Process(target=scan_in_transaction, args=[uri], daemon=True).start()
        upstream, stalled = socket.socket(), threading.Event()
        upstream.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        upstream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        upstream.connect(("127.0.0.1", urlsplit(cluster.url).port))
        threading.Thread(target=run_proxy, args=[listener, upstream, stalled], daemon=True).start()
        assert stalled.wait(30), f"the scan did not read {STALL_OFFSET_BYTES} bytes"

        start_time, error_code = time.monotonic(), None
        try:
            statements = [f"PRAGMA busy_timeout = {BUSY_TIMEOUT_SECONDS * 1000}", "INSERT INTO documents VALUES (1)"]
            cluster.execute_sql("acme", "main", *statements, timeout=BUSY_TIMEOUT_SECONDS + 30)
        except SqlError as error:
            error_code = error.code
        wait_seconds = time.monotonic() - start_time
        print(f"another writer waited {wait_seconds:.0f} s")
        check_promise(
            error_code is None and wait_seconds < 25, f"expected the lock after 10 s, got {error_code} after {wait_seconds:.0f} s"
        )


if "IS_IN_NAMESPACE" not in os.environ:
    setup_command = 'ip link set lo up && echo reno > /proc/sys/net/ipv4/tcp_congestion_control || exit 2; IS_IN_NAMESPACE=1 exec "$@"'
    os.execvp("unshare", ["unshare", "--map-root-user", "--net", "sh", "-c", setup_command, "sh", sys.executable, *sys.argv])
run_script(main, depends_on_timing=True)
