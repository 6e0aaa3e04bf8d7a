"""A login through another query node takes a PostgreSQL branch from an owner that is paused for up to 8 s, and empties its unlogged table.

With --control, the login follows the pause.
"""

import signal
import threading

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, signal_node, start_cluster
from postgres_support import create_tenant, retry_sql, run_sql

PAUSE_SECONDS = 8
ATTEMPT_COUNT = 3


def main() -> None:
    with start_cluster(*SINGLE_NODES, "--query-nodes", "2") as cluster:
        owner = cluster.list_nodes("query")[0]
        for attempt_index in range(ATTEMPT_COUNT):
            tenant = f"shop{attempt_index}"
            create_tenant(cluster, tenant, 18)
            run_sql(cluster, tenant, "main", "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id")
            signal_node(owner, signal.SIGSTOP)
            resume_timer = threading.Timer(PAUSE_SECONDS, signal_node, [owner, signal.SIGCONT])
            resume_timer.start()
            if IS_CONTROL:
                resume_timer.join()
            rows = retry_sql(cluster, tenant, "main", "TABLE carts", node_index=1)
            resume_timer.cancel()
            signal_node(owner, signal.SIGCONT)
            check_promise(rows == [(1,)], f"the unlogged table has rows={rows} after a pause of at most {PAUSE_SECONDS} s")


run_script(main)
