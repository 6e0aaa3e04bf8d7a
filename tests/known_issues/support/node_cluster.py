"""A cluster of separately started `pagefork node` processes, for scripts that add, replace or isolate nodes.

Needs root: the script runs in its own network and mount namespaces, with a private /dev/shm. Each node has its own
group ID, by which nftables recognizes its outgoing connections.
"""

import os
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from harness import BINARY, Cluster, Node, SqlError, create_temporary_directory, recover_admin_token, wait_until

FIRST_PORT = 20000
HTTP_PORT_OFFSET = 1000


def run_program(*arguments: str | Path) -> None:
    subprocess.run(arguments, check=True, capture_output=True)


def count_unacknowledged_bytes(target: Node) -> int:
    sockets = subprocess.check_output(["ss", "--tcp", "--numeric", "--no-header", "dst", target["address"]], text=True)
    return max(int(line.split()[2]) for line in sockets.splitlines())


def enter_namespaces() -> None:
    """Executes the script again in new network and mount namespaces."""
    if not os.environ.get("PAGEFORK_TEST_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], os.environ | {"PAGEFORK_TEST_NAMESPACE": "1"})
    run_program("ip", "link", "set", "lo", "up")
    run_program("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    run_program(
        "nft",
        "add table inet faults; add chain inet faults input { type filter hook input priority 0; }; add chain inet faults output { type filter hook output priority 0; }",
    )


class NodeCluster(Cluster):
    def __init__(self, directory: Path, controller_count: int, controller_flags: tuple[str, ...]):
        run_program(BINARY, "cluster", "init", "--output-dir", directory / "credentials")
        super().__init__(BINARY, directory, {"url": "", "query_urls": [], "admin_token": "", "nodes": []})
        self.join_addresses = [f"127.0.0.1:{FIRST_PORT + index}" for index in range(controller_count)]
        self.controller_flags = controller_flags
        self.mount_points: list[Path] = []

    def add_node(self, role: str, *flags: str, domain: str = "", disk_mib: int = 0, listen: str = "", advertise: str = "") -> Node:
        """Starts a new node. With disk_mib, its data directory is on its own ext4 file system of that size."""
        port = FIRST_PORT + len(self.nodes)
        name = f"{role}-{len(self.list_nodes(role)) + 1}"
        volume = self.directory / name
        volume.mkdir()
        if disk_mib:
            image = self.directory / f"{name}.img"
            run_program("truncate", "-s", f"{disk_mib}M", image)
            run_program("mkfs.ext4", "-q", "-m", "0", "-b", "4096", image)
            run_program("mount", "-o", "loop", image, volume)
            self.mount_points.append(volume)
        node: Node = {"id": name, "role": role, "port": port, "address": f"127.0.0.1:{port}", "volume": volume, "data_dir": volume / "data"}
        node |= {"log_file": self.directory / f"{name}.log", "environment": {}}
        node["command"] = [
            BINARY,
            "node",
            "--role",
            role,
            "--listen",
            listen or node["address"],
            "--data-dir",
            node["data_dir"],
            "--worker-threads",
            "2",
        ]
        if advertise:
            node["address"] = advertise
            node["command"] += ["--advertise", advertise]
        node["command"] += ["--secret-file", self.directory / "credentials/join-secret", "--failure-domain", domain or name, *flags]
        if role == "controller":
            node["command"] += self.controller_flags
        if role == "query":
            node["command"] += ["--http-listen", f"127.0.0.1:{port + HTTP_PORT_OFFSET}"]
            self.query_urls.append(f"http://127.0.0.1:{port + HTTP_PORT_OFFSET}")
            self.url = self.environment["PAGEFORK_URL"] = self.query_urls[0]
        self.start_node(node)
        self.nodes.append(node)
        return node

    def start_node(self, node: Node, *flags: str) -> None:
        command = [*node["command"], "--join", ",".join(self.join_addresses), *flags]
        with open(node["log_file"], "a") as log_file:
            node["process"] = subprocess.Popen(
                command, stdout=log_file, stderr=log_file, group=node["port"], env=os.environ | node["environment"]
            )
        node["pid"], node["start_time"] = node["process"].pid, time.monotonic()

    def kill_node(self, node: Node) -> None:
        node["process"].kill()
        node["process"].wait(30)

    def restart_query_nodes(self) -> None:
        """Empties their page caches."""
        for node, url in zip(self.list_nodes("query"), self.query_urls, strict=False):
            self.kill_node(node)
            self.start_node(node)
            wait_until(lambda: self.is_serving(url), 30, f"the restart of {node['id']}")

    def is_serving(self, url: str) -> bool:
        with suppress(OSError):
            return self.send_request("GET", "/healthz", url=url)[0] == 200
        return False

    def power_off_node(self, node: Node) -> None:
        """Kills a log node or controller and removes its high-water mark, as docs/reference/guarantees.md prescribes for a power loss."""
        mark_paths = []
        for descriptor in Path(f"/proc/{node['pid']}/fd").iterdir():
            with suppress(OSError):
                mark_paths += [path for path in [descriptor.readlink()] if path.suffix == ".mark"]
        self.kill_node(node)
        shutil.rmtree(mark_paths[0].parent)

    def erase_node(self, node: Node) -> None:
        self.kill_node(node)
        shutil.rmtree(node["data_dir"], ignore_errors=True)

    def cut_link(self, first: Node, second: Node, is_symmetric: bool = True, min_packet_bytes: int = 0) -> None:
        """Drops the packets of at least min_packet_bytes on the connections that first opens to second, and if is_symmetric the reverse."""
        for source, target in [(first, second), (second, first)][: 1 + is_symmetric]:
            run_program(
                "nft",
                f"add rule inet faults output meta skgid {source['port']} tcp dport {target['port']} meta length >= {min_packet_bytes} meta mark set 1",
            )
        run_program("nft", "flush chain inet faults input; add rule inet faults input meta mark 1 drop")

    def drop_open_connections(self, node: Node) -> None:
        """Keeps the kernel from retransmitting on the node's outgoing connections after its process has ended."""
        sockets = subprocess.check_output(["ss", "--tcp", "--numeric", "--processes", "--no-header"], text=True).splitlines()
        ports = {line.split()[3].rpartition(":")[2] for line in sockets if f"pid={node['pid']}," in line} - {str(node["port"])}
        run_program(
            "nft",
            "add chain inet faults closed { type filter hook input priority 0; }; "
            f"add rule inet faults closed tcp sport {{ {', '.join(ports)} }} drop",
        )

    def restore_link(self, first: Node, second: Node) -> None:
        for source, target in [(first, second), (second, first)]:
            run_program("nft", f"add rule inet faults output meta skgid {source['port']} tcp dport {target['port']} meta mark set 0")

    def restore_links(self) -> None:
        run_program("nft", "flush chain inet faults output")

    def get_status(self) -> dict[str, Any]:
        return self.call_api("GET", "/v1/cluster")

    def wait_until_balanced(self, timeout_seconds: float = 90) -> None:
        """Waits until every running node has joined, and four successive statuses are healthy and without moves."""

        def is_balanced() -> bool:
            with suppress(OSError, RuntimeError):
                time.sleep(0.3)
                status = self.get_status()
                running_addresses = {node["address"] for node in self.nodes if node["process"].poll() is None}
                return (
                    status["healthy"] and not status["moving_count"] and running_addresses <= {node["address"] for node in status["nodes"]}
                )
            return False

        wait_until(lambda: all(is_balanced() for _ in range(4)), timeout_seconds, "a healthy and balanced cluster")

    def find_leader(self, group_id: int) -> Node:
        """Returns the node that logged the highest leader term. group_id is a partition's ID, or 0 for the controller."""

        def get_last_term(node: Node) -> int:
            terms = re.findall(rf"leadership changed group_id={group_id} term=Some\((\d+)\)", Path(node["log_file"]).read_text())
            return max(map(int, terms), default=-1)

        return max(self.list_nodes("log" if group_id else "controller"), key=get_last_term)

    def wait_for_preferred_leader(self, partition_id: int) -> Node:
        status = self.get_status()
        node_id = next(partition["replicas"][0] for partition in status["partitions"] if partition["id"] == partition_id)
        address = next(node["address"] for node in status["nodes"] if node["id"] == node_id)
        wait_until(lambda: self.find_leader(partition_id)["address"] == address, 60, "the election of the preferred leader")
        return self.find_leader(partition_id)

    def try_sql(self, tenant: str, *statements: str, branch: str = "main", **options: Any) -> list[list[Any]] | str:
        """Returns the last statement's rows, or the text of the error."""
        try:
            return self.execute_sql(tenant, branch, *statements, **options)
        except (SqlError, OSError) as error:
            return str(error)


@contextmanager
def start_nodes(
    *controller_flags: str,
    controller_count: int = 3,
    log_count: int = 3,
    storage_count: int = 3,
    query_count: int = 1,
    storage_flags: tuple[str, ...] = (),
    query_flags: tuple[str, ...] = (),
    disk_mib: dict[str, int] | None = None,
    is_complete: bool = True,
) -> Iterator[NodeCluster]:
    enter_namespaces()
    with create_temporary_directory() as directory:
        cluster = NodeCluster(directory, controller_count, controller_flags)
        try:
            for role, count, flags in [
                ("controller", controller_count, ()),
                ("log", log_count, ()),
                ("storage", storage_count, storage_flags),
                ("query", query_count, query_flags),
            ]:
                for _ in range(count):
                    cluster.add_node(role, *flags, disk_mib=(disk_mib or {}).get(role, 0))
            cluster.set_admin_token(recover_admin_token(directory / "credentials/join-secret", ",".join(cluster.join_addresses)))
            if is_complete:
                cluster.wait_until_balanced()
            yield cluster
        finally:
            for mount_point in cluster.mount_points:
                subprocess.run(["fsfreeze", "--unfreeze", mount_point], capture_output=True)
            for node in cluster.nodes:
                with suppress(subprocess.TimeoutExpired):
                    cluster.kill_node(node)
            for mount_point in cluster.mount_points:
                subprocess.run(["umount", "--lazy", mount_point])
            if log_directory := os.environ.get("PAGEFORK_TEST_LOG_DIRECTORY"):
                shutil.copytree(
                    directory,
                    log_directory,
                    dirs_exist_ok=True,
                    ignore=lambda _, names: [name for name in names if not name.endswith(".log")],
                )
