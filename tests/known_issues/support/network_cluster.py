"""A cluster with one network namespace per node, and its faults. Requires root, iproute2 and nftables."""

import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import BINARY, Cluster, create_temporary_directory, recover_admin_token


def enter_private_namespaces() -> None:
    """Re-executes the script in private network, mount and PID namespaces, which end with it."""
    if os.environ.get("PAGEFORK_TEST_NAMESPACE") != "1":
        os.environ["PAGEFORK_TEST_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-nmpf", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
    run_shell("mount -t tmpfs tmpfs /dev/shm && mount -t tmpfs tmpfs /run && ip link set lo up")
    run_shell("ip link add bridge0 type bridge && ip addr add 10.77.0.1/24 dev bridge0 && ip link set bridge0 up")


def run_shell(command: str, text: str | None = None) -> None:
    subprocess.run(command, shell=True, check=True, input=text, text=True)


class Node:
    def __init__(self, role: str, name: str, ip: str):
        self.role, self.name, self.ip = role, name, ip
        self.url = f"http://{ip}:7700"
        self.command: list[str] = []
        self.process: subprocess.Popen | None = None


class NetworkCluster:
    def __init__(self, directory: Path, log_count=3, storage_count=3, query_count=3, flags: dict[str, list[str]] | None = None):
        self.directory, self.nodes = directory, []
        subprocess.run([BINARY, "cluster", "init", "--output-dir", directory], check=True, capture_output=True)
        for role, count in [("controller", 3), ("log", log_count), ("storage", storage_count), ("query", query_count)]:
            for index in range(count):
                self.nodes.append(Node(role, f"{role}{index}", f"10.77.0.{10 + len(self.nodes)}"))
        join_addresses = ",".join(f"{node.ip}:7710" for node in self.list_nodes("controller"))
        for node in self.nodes:
            name = node.name
            run_shell(
                f"ip netns add {name} && ip link add v{name} type veth peer name eth0 netns {name} && ip link set v{name} master bridge0 up"
                f" && ip -n {name} addr add {node.ip}/24 dev eth0 && ip -n {name} link set eth0 up && ip -n {name} link set lo up"
            )
            node.command = ["nsenter", f"--net=/run/netns/{name}", BINARY, "node", "--role", node.role, "--listen", f"{node.ip}:7710"]
            node.command += ["--join", join_addresses, "--data-dir", str(directory / name), "--secret-file", str(directory / "join-secret")]
            node.command += [
                "--failure-domain",
                name,
                "--worker-threads",
                "2",
                "--memory-budget",
                "512MiB",
                *(flags or {}).get(node.role, []),
            ]
            if node.role == "controller":
                node.command += ["--log-replicas", "5" if log_count >= 5 else "3"]
            if node.role == "query":
                node.command += ["--http-listen", f"{node.ip}:7700", "--allow-plaintext", "--postgres-no-cgroups"]
            self.start_node(node)
        self.admin_token = recover_admin_token(directory / "join-secret", join_addresses)
        self.wait_until_healthy()

    def list_nodes(self, *roles: str) -> list[Node]:
        return [node for node in self.nodes if node.role in roles]

    def start_node(self, node: Node) -> None:
        with open(self.directory / f"{node.name}.log", "a") as log_file:
            node.process = subprocess.Popen(node.command, stdout=log_file, stderr=log_file)

    def kill_node(self, node: Node) -> None:
        node.process.kill()
        node.process.wait()

    def pause_node(self, node: Node) -> None:
        node.process.send_signal(signal.SIGSTOP)

    def resume_node(self, node: Node) -> None:
        node.process.send_signal(signal.SIGCONT)

    def find_log_leader(self, client: Cluster, tenant: str) -> Node:
        """Returns the log node that sends the most bytes while the tenant commits 2 MB."""

        def count_sent_bytes(node: Node) -> int:
            output = subprocess.run(["ip", "-j", "-s", "-n", node.name, "link", "show", "eth0"], check=True, capture_output=True).stdout
            return json.loads(output)[0]["stats64"]["tx"]["bytes"]

        initial_counts = {node: count_sent_bytes(node) for node in self.list_nodes("log")}
        client.execute_sql(tenant, "main", "CREATE TABLE leader_probe AS SELECT randomblob(2000000)", "DROP TABLE leader_probe")
        return max(initial_counts, key=lambda node: count_sent_bytes(node) - initial_counts[node])

    def cut_links(self, links: list[tuple[Node, Node]], mode: str = "packets") -> None:
        """Blocks each (source, destination). `packets` drops every packet in that direction; `connections` drops only the
        connections that the source opens; `reset` answers those with a TCP reset; `lossy` drops 30% of the packets."""
        action = {
            "packets": "drop",
            "connections": "tcp dport 7710 drop",
            "reset": "tcp dport 7710 reject with tcp reset",
            "lossy": "numgen random mod 10 < 3 drop",
        }[mode]
        for destination in {destination for _, destination in links}:
            sources = ",".join(source.ip for source, other in links if other is destination)
            rules = (
                f"table ip faults {{\n chain input {{\n type filter hook input priority 0;\n ip saddr {{ {sources} }} {action}\n }}\n}}\n"
            )
            run_shell(f"nsenter --net=/run/netns/{destination.name} nft -f -", rules)

    def restore_links(self, links: list[tuple[Node, Node]]) -> None:
        for destination in {destination for _, destination in links}:
            run_shell(f"nsenter --net=/run/netns/{destination.name} nft flush ruleset")

    def get_status(self) -> dict:
        request = urllib.request.Request(
            self.list_nodes("query")[0].url + "/v1/cluster", headers={"Authorization": f"Bearer {self.admin_token}"}
        )
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=15))

    def wait_until_healthy(self, timeout_seconds: float = 90) -> None:
        deadline, status = time.monotonic() + timeout_seconds, None
        while time.monotonic() < deadline:
            try:
                status = self.get_status()
                if status["healthy"] and len(status["nodes"]) == len(self.nodes) and status["partitions"]:
                    return
            except OSError as error:
                status = {"problems": repr(error)}
            time.sleep(0.3)
        raise TimeoutError(f"the cluster is not healthy after {timeout_seconds} s: {status['problems']}")

    def stop_nodes(self) -> None:
        for node in self.nodes:
            self.kill_node(node)


@contextmanager
def start_network_cluster(**options) -> Iterator[tuple[NetworkCluster, Cluster]]:
    enter_private_namespaces()
    with create_temporary_directory() as directory:
        network = NetworkCluster(directory, **options)
        urls = [node.url for node in network.list_nodes("query")]
        try:
            yield network, Cluster(BINARY, directory, {"url": urls[0], "query_urls": urls, "admin_token": network.admin_token, "nodes": []})
        finally:
            network.stop_nodes()
