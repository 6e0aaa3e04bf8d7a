"""An instance starts by itself if its clone fails, and a failed login keeps unlogged rows.

Usage: failed_clone_has_no_fallback.py [kill|pause] [15|18] [--control]
The storage node is paused for a second, so that a new clone waits for its volume. The clone then gets SIGKILL or SIGSTOP.
With --control, it gets no signal.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from backup_support import SINGLE_NODES
from harness import ARGUMENTS, IS_CONTROL, check_promise, is_process_running, run_script, signal_node, start_cluster, wait_until
from postgres_support import create_tenant, retry_sql, run_sql
from query_node_support import list_descendants, restart_query_node

LOGIN_TIMEOUT_SECONDS = 40
COUNT_ROWS = "SELECT count(*) FROM carts"


def list_clones(node_pid: int) -> list[int]:
    """A clone without a volume has its zygote's name, and is process 1 of its namespace."""
    clone_pids = []
    for pid in list_descendants(node_pid):
        with suppress(OSError):
            fields = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
            if fields["Name"].strip() == "postgres-zygote" and fields["NSpid"].endswith("\t1"):
                clone_pids.append(pid)
    return clone_pids


def main() -> None:
    with ThreadPoolExecutor() as executor, start_cluster(*SINGLE_NODES) as cluster:
        [query_node], [storage_node] = cluster.list_nodes("query"), cluster.list_nodes("storage")
        create_tenant(cluster, "shop", 18 if "18" in ARGUMENTS else 15)
        run_sql(cluster, "shop", "main", "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 1000) AS id")
        # A clean stop keeps the unlogged rows, and empties the page cache.
        signal_node(query_node, signal.SIGTERM)
        wait_until(lambda: not is_process_running(query_node["pid"]), 60, "the exit of the query node")
        restart_query_node(cluster)

        signal_node(storage_node, signal.SIGSTOP)
        login = executor.submit(run_sql, cluster, "shop", "main", COUNT_ROWS, connect_timeout=LOGIN_TIMEOUT_SECONDS)
        wait_until(lambda: list_clones(query_node["pid"]), 30, "the creation of a clone")
        time.sleep(0.7)
        [clone_pid] = list_clones(query_node["pid"])
        if not IS_CONTROL:
            os.kill(clone_pid, signal.SIGSTOP if "pause" in ARGUMENTS else signal.SIGKILL)
        signal_node(storage_node, signal.SIGCONT)
        first_result = login.exception() or login.result()
        if clone_pid in list_clones(query_node["pid"]):
            os.kill(clone_pid, signal.SIGCONT)
        second_result = retry_sql(cluster, "shop", "main", COUNT_ROWS)
        check_promise(
            [first_result, second_result] == [[(1000,)]] * 2,
            f"expected 1000 rows from both logins, got {first_result!r} and {second_result}",
        )


run_script(main)
