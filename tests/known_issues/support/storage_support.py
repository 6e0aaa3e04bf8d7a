"""Helpers of the storage scripts."""

import shutil
import socket
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from harness import Cluster, Node, wait_until


def is_listening(node: Node) -> bool:
    host, port = node["address"].rsplit(":", 1)
    with socket.socket() as connection:
        connection.settimeout(1)
        return connection.connect_ex((host, int(port))) == 0


def stop_node(cluster: Cluster, node: Node) -> None:
    """Sends SIGKILL, and waits until the port is free. The main thread exits before the files are closed."""
    cluster.kill_node(node)
    wait_until(lambda: not is_listening(node), 30, f"release of the port of node {node['id']}")
    time.sleep(0.2)


def restart_node(cluster: Cluster, node: Node, *flags: str) -> None:
    stop_node(cluster, node)
    cluster.start_node(node, *flags)
    wait_until(lambda: is_listening(node), 30, f"start of node {node['id']}")


def create_insert_statement(row_count: int, value_bytes: int) -> str:
    return f"WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {row_count}) INSERT INTO t SELECT randomblob({value_bytes}) FROM s"


def move_to_small_disk(cluster: Cluster, node: Node, root_directory: Path, mounts: ExitStack, size_mebibytes: int) -> Path:
    """Restarts the node on an ext4 file system of its own, and returns the mount directory. Needs root."""
    image_path, mount_directory = root_directory / f"{node['id']}.img", root_directory / str(node["id"])
    mount_directory.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-b", "4096", image_path, f"{size_mebibytes}M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image_path, mount_directory], check=True)
    mounts.callback(subprocess.run, ["umount", "--lazy", mount_directory])
    stop_node(cluster, node)
    shutil.copytree(node["data_dir"], mount_directory / "data")
    node["command"][node["command"].index("--data-dir") + 1] = str(mount_directory / "data")
    restart_node(cluster, node)
    return mount_directory
