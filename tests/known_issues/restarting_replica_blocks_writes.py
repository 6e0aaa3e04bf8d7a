"""Writes succeed while one of three storage nodes is in a crash loop.

The node is down for the first 160 MB of a load, and is then restarted about once a second, as `RestartSec=1` does.
In the control, it stays down.
"""

import threading
import time

from harness import IS_CONTROL, Cluster, Node, SqlError, Violation, run_script, start_cluster
from storage_support import create_insert_statement, restart_node, stop_node

COMMIT_COUNT = 200


def restart_repeatedly(cluster: Cluster, node: Node, stop_event: threading.Event) -> None:
    while not stop_event.wait(0.5):
        restart_node(cluster, node)


def main() -> None:
    # The small budget only shortens the time until the log's backlog is full.
    with start_cluster("--memory-budget", "256MiB") as cluster:
        node, statement = cluster.list_nodes("storage")[0], create_insert_statement(200, 3900)
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)")
        time.sleep(20)  # Exceeds the flush age.
        stop_node(cluster, node)
        for _ in range(COMMIT_COUNT):
            cluster.execute_sql("acme", "main", statement)

        stop_event = threading.Event()
        if IS_CONTROL:
            stop_event.set()
        thread = threading.Thread(target=restart_repeatedly, args=(cluster, node, stop_event))
        thread.start()
        try:
            for commit_count in range(COMMIT_COUNT):
                start_time = time.monotonic()
                cluster.execute_sql("acme", "main", statement)
        except SqlError as error:
            raise Violation(
                f"after {commit_count} commits of 0.8 MB, one failed after {time.monotonic() - start_time:.0f} s: {error}"
            ) from None
        finally:
            stop_event.set()
            thread.join()


run_script(main, depends_on_timing=True)
