"""Unlogged rows survive an idle stop, and an outage of the log. It takes about 11 minutes.

The last session ends, and the log nodes are paused before the idle timeout. They resume once the instance has ended, or after 660 s.
With --control, they resume after 60 s.
"""

import signal
import time
from contextlib import suppress
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_script, signal_node, start_cluster
from postgres_support import create_tenant, retry_sql, run_sql
from query_node_support import list_descendants

MAX_OUTAGE_SECONDS = 60 if IS_CONTROL else 660


def has_checkpointer(node_pid: int) -> bool:
    for pid in list_descendants(node_pid):
        with suppress(OSError):
            if "checkpointer" in Path(f"/proc/{pid}/cmdline").read_text():
                return True
    return False


def main() -> None:
    with start_cluster("--postgres-idle-timeout-seconds", "3") as cluster:
        create_tenant(cluster, "shop", 15)
        run_sql(cluster, "shop", "main", "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 1000) AS id")
        paused_nodes = cluster.list_nodes("log")
        for node in paused_nodes:
            signal_node(node, signal.SIGSTOP)
        start_time = time.monotonic()
        while (outage_seconds := time.monotonic() - start_time) < MAX_OUTAGE_SECONDS and has_checkpointer(
            cluster.list_nodes("query")[0]["pid"]
        ):
            time.sleep(1)
        for node in paused_nodes:
            signal_node(node, signal.SIGCONT)
        [(row_count,)] = retry_sql(cluster, "shop", "main", "SELECT count(*) FROM carts")
        print(f"{outage_seconds=:.0f}, {row_count=}")
        check_promise(
            row_count == 1000, f"after an outage of {outage_seconds:.0f} s, the unlogged table has {row_count} rows, expected 1000"
        )


run_script(main)
