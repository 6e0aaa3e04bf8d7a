"""A query node without any unlogged table does not exit in time after SIGTERM while storage is down.

With --control, no node is killed.
"""

import signal
import time

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, is_process_running, run_script, signal_node, start_cluster, wait_until
from postgres_support import create_tenant, run_sql

EXIT_TIMEOUT_SECONDS = 60


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        [query_node] = cluster.list_nodes("query")
        create_tenant(cluster, "shop", 18)
        run_sql(cluster, "shop", "main", "CREATE TABLE items AS SELECT 1 AS id")
        signal_node(query_node, signal.SIGTERM)
        wait_until(lambda: not is_process_running(query_node["pid"]), 60, "the first exit")
        cluster.start_node(query_node)
        time.sleep(3)
        run_sql(cluster, "shop", "main", "INSERT INTO items VALUES (2)")
        if not IS_CONTROL:
            for node in cluster.list_nodes("storage"):
                cluster.kill_node(node)
        start_time = time.monotonic()
        signal_node(query_node, signal.SIGTERM)
        while is_process_running(query_node["pid"]) and time.monotonic() - start_time < EXIT_TIMEOUT_SECONDS:
            time.sleep(0.2)
        check_promise(not is_process_running(query_node["pid"]), f"the query node runs {EXIT_TIMEOUT_SECONDS} s after SIGTERM")


run_script(main)
