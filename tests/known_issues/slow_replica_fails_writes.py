"""Writes succeed while one of three storage nodes is slow.

The node is paused for 1.2 s at a time, and runs for 5 ms in between. In the control, it stays paused.
"""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, Node, SqlError, check_promise, run_script, start_cluster
from storage_support import create_insert_statement, restart_node

WRITER_COUNT = 16
COMMITS_PER_WRITER = 15


def pause_repeatedly(node: Node, stop_event: threading.Event) -> None:
    os.kill(node["pid"], signal.SIGSTOP)
    while not IS_CONTROL and not stop_event.wait(1.2):
        os.kill(node["pid"], signal.SIGCONT)
        time.sleep(0.005)
        os.kill(node["pid"], signal.SIGSTOP)


def write_rows(cluster: Cluster, branch: str, errors: list[str], commit_seconds: list[float]) -> None:
    for _ in range(COMMITS_PER_WRITER):
        if errors:
            return
        start_time = time.monotonic()
        try:
            cluster.execute_sql("acme", branch, create_insert_statement(200, 3900))
            commit_seconds.append(time.monotonic() - start_time)
        except SqlError as error:
            errors.append(f"after {time.monotonic() - start_time:.0f} s: {error}")


def main() -> None:
    with start_cluster() as cluster:
        # The small budget only shortens the time until the log's backlog is full.
        for node in cluster.list_nodes("log"):
            restart_node(cluster, node, "--memory-budget", "256MiB")
        cluster.run_command("cluster", "status", "--wait")
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)")
        branches = [cluster.call_api("POST", "/v1/tenants/acme/branches")["name"] for _ in range(WRITER_COUNT)]
        errors, commit_seconds, stop_event = [], [], threading.Event()
        thread = threading.Thread(target=pause_repeatedly, args=(cluster.list_nodes("storage")[0], stop_event))
        thread.start()
        start_time = time.monotonic()
        try:
            with ThreadPoolExecutor(WRITER_COUNT) as executor:
                list(executor.map(lambda branch: write_rows(cluster, branch, errors, commit_seconds), branches))
        finally:
            stop_event.set()
            thread.join()
        print(f"{len(commit_seconds)} commits in {time.monotonic() - start_time:.0f} s; the slowest took {max(commit_seconds):.1f} s")
        check_promise(not errors, f"{len(errors)} commits failed: {errors[:1]}")


run_script(main, depends_on_timing=True)
