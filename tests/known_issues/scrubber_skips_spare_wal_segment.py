"""A log node repairs missing WAL files within 10 minutes, and later commits are durable.

The WAL files of the running log nodes are deleted while the next segment is already preallocated. A commit follows the
scrub, and the nodes then restart. --control writes too little for a segment to be preallocated.
Takes 11 minutes, because the scrub interval is fixed.
"""

import time

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes

SCRUB_WAIT_SECONDS = 620
# A node preallocates the next segment once the current one, of 16 MiB, is half full.
VALUE_BYTES = 1_000_000 if IS_CONTROL else 10_000_000


def main() -> None:
    with start_nodes() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v, padding)", f"INSERT INTO t VALUES (1, randomblob({VALUE_BYTES}))")
        time.sleep(5)
        log_nodes = cluster.list_nodes("log")
        for node in log_nodes:
            for path in node["data_dir"].rglob("wal-*"):
                path.unlink()
        time.sleep(SCRUB_WAIT_SECONDS)

        cluster.execute_sql("acme", "main", "INSERT INTO t VALUES (2, NULL)")
        file_counts = [len(list(node["data_dir"].rglob("wal-*"))) for node in log_nodes]
        for node in log_nodes:
            cluster.kill_node(node)
        for node in log_nodes:
            cluster.start_node(node)
        result = cluster.try_sql("acme", "SELECT v FROM t")
        check_promise(
            result == [[1], [2]], f"the nodes had {file_counts} WAL files after the scrub; after a restart, a read returned {result}"
        )


run_script(main, depends_on_timing=True)
