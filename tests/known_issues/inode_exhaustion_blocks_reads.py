"""On full storage disks, writes fail with storage_full and reads work.

The storage nodes' file systems run out of inodes, so creating a file fails with ENOSPC.
In the control they run out of blocks instead. Needs root: each storage node gets a tmpfs.
"""

import shutil
import subprocess
import time
from contextlib import ExitStack
from os import statvfs
from pathlib import Path

from harness import IS_CONTROL, Cluster, SqlError, check_promise, create_temporary_directory, run_script, start_cluster

MAX_COMMIT_COUNT = 200


def move_to_tmpfs(cluster: Cluster, node: dict, root_directory: Path, mounts: ExitStack) -> Path:
    mount_directory = root_directory / str(node["id"])
    mount_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,nr_inodes=1000", "tmpfs", mount_directory], check=True)
    mounts.callback(subprocess.run, ["umount", "--lazy", mount_directory])
    cluster.kill_node(node)
    index = node["command"].index("--data-dir") + 1
    node["command"][index] = str(shutil.move(node["command"][index], mount_directory / "data"))
    cluster.start_node(node)
    return mount_directory


def shrink_to_usage(mount_directory: Path) -> None:
    usage = statvfs(mount_directory)
    used_bytes = (usage.f_blocks - usage.f_bfree) * usage.f_frsize
    option = f"size={used_bytes}" if IS_CONTROL else f"nr_inodes={usage.f_files - usage.f_ffree}"
    subprocess.run(["mount", "-o", f"remount,{option}", mount_directory], check=True)


def main() -> None:
    problems = []
    with create_temporary_directory() as root_directory, ExitStack() as mounts, start_cluster("--query-nodes", "2") as cluster:
        mount_directories = [move_to_tmpfs(cluster, node, root_directory, mounts) for node in cluster.list_nodes("storage")]
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "CREATE TABLE small (v)", "INSERT INTO small VALUES (1)")
        time.sleep(3)
        for mount_directory in mount_directories:
            shrink_to_usage(mount_directory)

        try:
            for commit_count in range(MAX_COMMIT_COUNT):
                cluster.execute_sql("acme", "main", "INSERT INTO t VALUES (randomblob(1000000))")
                time.sleep(0.2)
        except SqlError as error:
            print(f"after {commit_count} commits of 1 MB: {error}")
            if error.code != "storage_full":
                problems.append(f"a write failed with {error.code}, expected storage_full")
        try:
            rows = cluster.execute_sql("acme", "main", "SELECT v FROM small", url=cluster.query_urls[1])
            check_promise(rows == [[1]], f"expected [[1]], got {rows}")
        except SqlError as error:
            problems.append(f"a one-row read failed with {error}")
        print("cluster status:", cluster.run_command("cluster", "status", check=False).stdout.splitlines()[-1])
    check_promise(not problems, "; ".join(problems))


run_script(main, depends_on_timing=True)
