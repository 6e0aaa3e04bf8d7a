"""A fork shows exactly its parent's data at the fork point, and no later write.

A writer increments a counter on main. Each round forks main, and reads the counter on the fork and then on main, before the fork's creation has returned.
A fork must not hold a higher value than that later read. The writer's backend is paused with SIGSTOP during each
round, as a busy scheduler would; the argument `unpaused` leaves that out. --control writes only between rounds.
"""

import os
import random
import re
import signal
import subprocess
import threading
import time
from contextlib import nullcontext
from pathlib import Path
from urllib.parse import urlsplit

import psycopg
from harness import ARGUMENTS, IS_CONTROL, Cluster, check_promise, run_script, start_cluster, wait_until

MAX_ROUND_COUNT = 15 if IS_CONTROL else 60
TIMEOUT_SECONDS = 100
MAX_PAUSE_SECONDS = 7
BRANCHES_PATH = "/v1/tenants/shop/branches"


def open_connection(cluster: Cluster, branch: str) -> psycopg.Connection:
    return psycopg.connect(
        f"postgresql://shop~{branch}@{urlsplit(cluster.url).netloc}/postgres", password=cluster.admin_token, autocommit=True
    )


def find_backend_pid(query_node_pid: int, sandbox_pid: int) -> int:
    """Returns the PID of the query node's descendant that has sandbox_pid in its own PID namespace."""
    processes = [line.split() for line in subprocess.check_output(["ps", "-e", "-o", "pid=,ppid="], text=True).splitlines()]
    descendants = {str(query_node_pid)}
    for _ in range(8):
        descendants |= {pid for pid, parent_pid in processes if parent_pid in descendants}
    (backend_pid,) = [int(pid) for pid in descendants if re.search(rf"NSpid:.*\s{sandbox_pid}\n", Path(f"/proc/{pid}/status").read_text())]
    return backend_pid


def main() -> None:
    with start_cluster("--postgres-no-cgroups") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "shop", "engine": "postgres"}, timeout=120)
        writer, reader = open_connection(cluster, "main"), open_connection(cluster, "main")
        writer.execute("CREATE TABLE counter AS SELECT 0 AS v")
        backend_pid = find_backend_pid(cluster.list_nodes("query")[0]["pid"], writer.execute("SELECT pg_backend_pid()").fetchone()[0])
        is_finished, write_lock = threading.Event(), threading.Lock()

        def increment_counter() -> None:
            while not is_finished.wait(0.0002):
                with write_lock:
                    writer.execute("UPDATE counter SET v = v + 1")

        thread = threading.Thread(target=increment_counter, daemon=True)
        thread.start()
        deadline = time.monotonic() + TIMEOUT_SECONDS
        try:
            for index in range(MAX_ROUND_COUNT):
                time.sleep(random.uniform(0.1, 0.2))
                with write_lock if IS_CONTROL else nullcontext():
                    resume_timer = threading.Timer(MAX_PAUSE_SECONDS, os.kill, [backend_pid, signal.SIGCONT])
                    resume_timer.start()
                    if "unpaused" not in ARGUMENTS:
                        os.kill(backend_pid, signal.SIGSTOP)
                    creation = threading.Thread(target=cluster.call_api, args=["POST", BRANCHES_PATH, {"name": f"fork-{index}"}])
                    creation.start()
                    path = f"{BRANCHES_PATH}/fork-{index}"
                    wait_until(lambda path=path: cluster.send_request("GET", path)[0] == 200, 30, "the fork's creation")
                    with open_connection(cluster, f"fork-{index}") as fork:
                        (fork_value,) = fork.execute("SELECT v FROM counter").fetchone()
                    (parent_value,) = reader.execute("SELECT v FROM counter").fetchone()
                    resume_timer.cancel()
                    os.kill(backend_pid, signal.SIGCONT)
                creation.join()
                cluster.call_api("DELETE", f"{path}?purge=true")
                check_promise(
                    fork_value <= parent_value, f"round {index}: the fork has v={fork_value}, but main had v={parent_value} after the fork"
                )
                if time.monotonic() > deadline:
                    break
            print(f"{index + 1} rounds")
        finally:
            is_finished.set()
            thread.join(20)


run_script(main, depends_on_timing=True)
