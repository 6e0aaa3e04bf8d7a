"""`bench branch-jobs` reports no failed job on a healthy cluster that answers every request in time.

A proxy delays each request by 80 ms, and --lifetime-scale is 0.2. The cluster is nearly idle. The control's proxy has no delay.
"""

import socket
import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from stress_support import run_branch_jobs

REQUEST_DELAY_SECONDS = 0 if IS_CONTROL else 0.08


def start_delay_proxy(target_port: int) -> str:
    """Returns the URL of a TCP proxy that delays the client's bytes by REQUEST_DELAY_SECONDS."""
    listener = socket.create_server(("127.0.0.1", 0), backlog=1024)

    def forward_bytes(source: socket.socket, target: socket.socket, delay_seconds: float) -> None:
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 20):
                time.sleep(delay_seconds)
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)

    def accept_connections() -> None:
        while True:
            client, _ = listener.accept()
            server = socket.create_connection(("127.0.0.1", target_port))
            for arguments in [(client, server, REQUEST_DELAY_SECONDS), (server, client, 0)]:
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def main() -> None:
    with start_cluster() as cluster:
        proxy_url = start_delay_proxy(urlsplit(cluster.url).port)
        report, job_lines = run_branch_jobs(
            cluster, [proxy_url], "--tenants=10", "--rate=20", "--warm-up=1", "--duration=25", "--lifetime-scale=0.2"
        )
        max_milliseconds = max(latency["max_ms"] for latency in report["latencies"].values())
        print(
            f"{report['failed_jobs']} of {report['arrived_jobs']} jobs failed; the slowest step took {max_milliseconds:.0f} ms; wrong answers: {report['wrong_answers']}"
        )
        purged_lines = [line for line in job_lines if line.startswith("branch not found")]
        check_promise(not purged_lines, f"jobs found their branch purged: {purged_lines[:1]}")


run_script(main)
