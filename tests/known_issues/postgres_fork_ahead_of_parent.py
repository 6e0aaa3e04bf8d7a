"""A fork shows a commit that a later read of its parent misses, if the fork's query node cannot reach the parent's owner.

strace pauses the writer's backend at each request to its node, and it stays paused at its flush, as a busy scheduler could keep it.
With --control, no link is cut.
"""

import itertools
import os
import re
import signal
import subprocess
import threading
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes
from postgres_support import create_tenant, open_session, run_sql
from query_node_support import list_descendants

PAUSE_SECONDS = 5 if IS_CONTROL else 30


def find_backend_pid(query_node_pid: int, sandbox_pid: int) -> int:
    """Returns the PID of the query node's descendant that has sandbox_pid in its own PID namespace."""
    pattern = rf"NSpid:.*\s{sandbox_pid}\n"
    [backend_pid] = [pid for pid in list_descendants(query_node_pid) if re.search(pattern, Path(f"/proc/{pid}/status").read_text())]
    return backend_pid


def main() -> None:
    flags = ("--log-replicas", "1", "--storage-replicas", "1")
    with start_nodes(
        *flags, controller_count=1, log_count=1, storage_count=1, query_count=2, query_flags=("--postgres-no-cgroups",)
    ) as cluster:
        owner, other_node = cluster.list_nodes("query")
        create_tenant(cluster, "shop", 18)
        writer, reader = open_session(cluster, "shop"), open_session(cluster, "shop")
        writer.execute("CREATE TABLE counter AS SELECT 0 AS value")
        [(sandbox_pid,)] = writer.execute("SELECT pg_backend_pid()").fetchall()
        backend_pid = find_backend_pid(owner["pid"], sandbox_pid)
        trace_path = cluster.directory / "trace"
        arguments = ["-o", str(trace_path), "--trace=write", "--inject=write:signal=STOP", "-p", str(backend_pid)]
        tracer = subprocess.Popen(["strace", *arguments], stderr=subprocess.PIPE)
        assert tracer.stderr and b"attached" in tracer.stderr.readline()
        if not IS_CONTROL:
            cluster.cut_link(owner, other_node)
        writer.pgconn.send_query(b"UPDATE counter SET value = 1")
        for stop_count in itertools.count(1):
            wait_until(lambda count=stop_count: trace_path.read_text().count("stopped by SIGSTOP") >= count, 30, "the backend's pause")
            if reader.execute(f"SELECT wait_event = 'WalSync' FROM pg_stat_get_activity({sandbox_pid})").fetchall() == [(True,)]:
                break
            os.kill(backend_pid, signal.SIGCONT)
        tracer.kill()
        reader.execute("SELECT pagefork_lsn()")
        resume_timer = threading.Timer(PAUSE_SECONDS, os.kill, [backend_pid, signal.SIGCONT])
        resume_timer.start()
        try:
            cluster.call_api("POST", "/v1/tenants/shop/branches", {"name": "fork"}, url=cluster.query_urls[1])
            [(fork_value,)] = run_sql(cluster, "shop", "fork", "TABLE counter", node_index=1)
            [(parent_value,)] = reader.execute("TABLE counter").fetchall()
        finally:
            resume_timer.cancel()
        check_promise(fork_value <= parent_value, f"the fork has value={fork_value}, but main had value={parent_value} afterwards")


run_script(main, depends_on_timing=True)
