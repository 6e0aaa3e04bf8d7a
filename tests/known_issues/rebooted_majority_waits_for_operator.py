"""Requests succeed while a majority of log replicas reach each other.

One of three log nodes is down. The other two reboot with intact disks. --control restarts only their processes.
"""

import time

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes

TIMEOUT_SECONDS = 60


def main() -> None:
    with start_nodes() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)")
        absent_node, *majority = cluster.list_nodes("log")
        cluster.kill_node(absent_node)
        time.sleep(2)
        for node in majority:
            (cluster.kill_node if IS_CONTROL else cluster.power_off_node)(node)
        for node in majority:
            cluster.start_node(node)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (result := cluster.try_sql("acme", "SELECT v FROM t")) != [[1]] and time.monotonic() < deadline:
            time.sleep(1)
        check_promise(result == [[1]], f"{TIMEOUT_SECONDS} s after an intact majority started, a read returns {result}")


run_script(main, depends_on_timing=True)
