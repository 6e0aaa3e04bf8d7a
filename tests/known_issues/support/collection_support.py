"""Shared code of the garbage collection scripts: storage nodes on small file systems, and their measurement."""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness import Cluster, Node, SqlError, create_temporary_directory, start_cluster
from storage_support import restart_node, stop_node

# Exceeds the default of --flush-age-ms.
FLUSH_WAIT_SECONDS = 17


def set_flag(node: Node, flag: str, value: str) -> None:
    node["command"][node["command"].index(flag) + 1] = value


@contextmanager
def start_cluster_on_small_disks(disk_mebibytes: int, *flags: str) -> Iterator[tuple[Cluster, list[Path]]]:
    """Gives each storage node its own ext4 file system, and yields the cluster and the mount directories. Needs root."""
    with create_temporary_directory() as root_directory, ExitStack() as mounts, start_cluster(*flags) as cluster:
        mount_directories = []
        for node in cluster.list_nodes("storage"):
            image_path, mount_directory = root_directory / f"{node['id']}.img", root_directory / str(node["id"])
            mount_directory.mkdir()
            subprocess.run(
                ["mkfs.ext4", "-q", "-m", "0", "-b", "4096", image_path, f"{disk_mebibytes}M"], check=True, stdout=subprocess.DEVNULL
            )
            subprocess.run(["mount", "-o", "loop", image_path, mount_directory], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", mount_directory])
            stop_node(cluster, node)
            node["data_dir"] = str(shutil.copytree(node["data_dir"], mount_directory / "data"))
            set_flag(node, "--data-dir", node["data_dir"])
            restart_node(cluster, node)
            mount_directories.append(mount_directory)
        cluster.run_command("cluster", "status", "--wait")
        yield cluster, mount_directories


def measure_free_mebibytes(mount_directories: list[Path]) -> list[int]:
    return [shutil.disk_usage(directory).free >> 20 for directory in mount_directories]


def try_statement(cluster: Cluster, tenant: str, branch: str, statement: str) -> str:
    """Returns "ok" or the error code."""
    try:
        cluster.execute_sql(tenant, branch, statement)
    except SqlError as error:
        return error.code
    return "ok"
