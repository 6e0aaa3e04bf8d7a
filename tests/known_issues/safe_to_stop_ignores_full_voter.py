"""`cluster status --safe-to-stop NODE` exits with 1 if stopping NODE would cost a quorum.

One of three log nodes is down, and another has less than 64 MiB of free disk space. --control leaves that disk empty.
"""

import os
import shutil
import time

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes

FREE_BYTES = 50 << 20


def main() -> None:
    with start_nodes(disk_mib={"log": 200}) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)")
        stopped_node, full_node, _ = cluster.list_nodes("log")
        if not IS_CONTROL:
            with open(full_node["volume"] / "filler", "wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(full_node["volume"]).free - FREE_BYTES)
        cluster.kill_node(stopped_node)
        time.sleep(8)
        cluster.execute_sql("acme", "main", "INSERT INTO t VALUES (1)")

        if cluster.run_command("cluster", "status", "--safe-to-stop", full_node["address"], check=False).returncode == 0:
            cluster.kill_node(full_node)
            result = cluster.try_sql("acme", "SELECT v FROM t")
            check_promise(
                result == [[1]], f"--safe-to-stop exited with 0 for {full_node['id']}, and after its stop a read returned {result}"
            )


run_script(main, depends_on_timing=True)
