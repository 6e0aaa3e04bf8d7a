"""Reads work while the storage nodes' disks are full.

The disks fill while the storage nodes are 160 MB behind the log. A pause stands in for disks that are slower than the load.
The storage nodes have a quarter of the log nodes' memory budget. The control fills the disks after the nodes have caught up.
Needs root: each storage node gets a small ext4 file system on a loop device.
"""

import os
import signal
import time
from contextlib import ExitStack

from harness import IS_CONTROL, SqlError, Violation, check_promise, create_temporary_directory, run_script, start_cluster
from storage_support import create_insert_statement, fill_file_system, move_to_small_disk, restart_node


def main() -> None:
    with create_temporary_directory() as root_directory, ExitStack() as mounts, start_cluster("--query-nodes", "2") as cluster:
        nodes = cluster.list_nodes("storage")
        mount_directories = [move_to_small_disk(cluster, node, root_directory, mounts, 400) for node in nodes]
        for node in nodes:
            restart_node(cluster, node, "--memory-budget", "256MiB")
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "CREATE TABLE small (v)", "INSERT INTO small VALUES (1)")

        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        try:
            for _ in range(200):
                cluster.execute_sql("acme", "main", create_insert_statement(200, 3900))
        except SqlError as error:
            print(f"the load was refused, which is permitted: {error}")
        if IS_CONTROL:
            for node in nodes:
                os.kill(node["pid"], signal.SIGCONT)
            time.sleep(25)
        for mount_directory in mount_directories:
            fill_file_system(mount_directory)
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)
        time.sleep(30)

        try:
            rows = cluster.execute_sql("acme", "main", "SELECT v FROM small", url=cluster.query_urls[1])
        except SqlError as error:
            raise Violation(f"every node has been running for 30 s, but a one-row read failed: {error}") from None
        check_promise(rows == [[1]], f"expected [[1]], got {rows}")


run_script(main, depends_on_timing=True)
