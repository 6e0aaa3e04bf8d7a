"""A spare node takes over a lost storage node's replicas without waiting for that node.

The lost node is silent, as a machine without power is. In the control, its process is killed, so it refuses connections.
"""

import os
import signal
import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster, wait_until
from storage_support import configure_controllers, create_insert_statement

REPAIR_TIMEOUT_SECONDS = 60


def main() -> None:
    with start_cluster("--storage-nodes", "4") as cluster:
        # 2,000 segments of 16 KiB stand in for 2,000 small tenants.
        configure_controllers(cluster, "--replacement-timeout-seconds", "10", "--segment-size", "16KiB")
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", create_insert_statement(8000, 3000))
        time.sleep(20)  # Exceeds the flush age.
        os.kill(cluster.list_nodes("storage")[0]["pid"], signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        wait_until(
            lambda: any(node["state"] == "lost" for node in cluster.call_api("GET", "/v1/cluster")["nodes"]), 60, "the loss of the node"
        )

        start_time, degraded_count = time.monotonic(), None
        while degraded_count != 0 and time.monotonic() - start_time < REPAIR_TIMEOUT_SECONDS:
            time.sleep(2)
            degraded_count = sum(partition["degraded_segment_count"] for partition in cluster.call_api("GET", "/v1/cluster")["partitions"])
        summary = f"{time.monotonic() - start_time:.0f} s after a node with 18 MB was lost, {degraded_count} segments lack a replica"
        print(summary)
        check_promise(degraded_count == 0, summary)


run_script(main, depends_on_timing=True)
