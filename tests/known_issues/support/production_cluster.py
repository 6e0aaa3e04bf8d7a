"""A cluster as docs/operations/deployment.md describes it: separate `pagefork node` processes of an unprivileged user, with client TLS.

It needs root, and runs in private mount and network namespaces.
"""

import http.client
import json
import os
import signal
import ssl
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import psycopg
from harness import (
    BINARY,
    EXTENSION,
    Cluster,
    Node,
    create_temporary_directory,
    is_process_running,
    recover_admin_token,
    signal_node,
    wait_until,
)

USER_ID = 61740
FIRST_HTTP_PORT = 7700
FIRST_NODE_PORT = 7810
# Runs one statement for each line of standard input. Debian's Python can load extensions.
EXTENSION_CLIENT = """
import json, sqlite3, sys
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
connection = None
for line in sys.stdin:
    try:
        connection = connection or sqlite3.connect(sys.argv[2], uri=True, isolation_level=None)
        result = {"rows": connection.execute(json.loads(line)).fetchall()}
    except sqlite3.Error as error:
        result = {"error": error.sqlite_errorname}
    print(json.dumps(result), flush=True)
"""


def enter_namespaces() -> None:
    """Executes the script again with a private loopback interface, /dev/shm and /etc/passwd. fusermount3 needs the user's entry."""
    if "PAGEFORK_IN_NAMESPACES" not in os.environ:
        os.execvpe("unshare", ["unshare", "--mount", "--net", sys.executable, *sys.argv], os.environ | {"PAGEFORK_IN_NAMESPACES": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
    Path("/dev/shm/passwd").write_text(Path("/etc/passwd").read_text() + f"pagefork:x:{USER_ID}:{USER_ID}::/nonexistent:/bin/false\n")
    subprocess.run(["mount", "--bind", "/dev/shm/passwd", "/etc/passwd"], check=True)


def issue_certificate(directory: Path) -> None:
    """Writes fullchain.pem and key.pem, and ca.pem if it is missing."""
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "2"]
    if not (directory / "ca.pem").exists():
        subprocess.run([*command, "-subj", "/CN=ca", "-keyout", "ca.key", "-out", "ca.pem"], cwd=directory, check=True, capture_output=True)
    command += ["-subj", "/CN=localhost", "-CA", "ca.pem", "-CAkey", "ca.key", "-keyout", "key.pem", "-out", "fullchain.pem"]
    command += ["-addext", "subjectAltName=DNS:localhost,IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)
    os.chown(directory / "key.pem", USER_ID, USER_ID)


class ExtensionConnection:
    def __init__(self, url: str, token: str, ca_file: Path):
        command = ["/usr/bin/python3", "-c", EXTENSION_CLIENT, EXTENSION, f"file:{url}?vfs=pagefork&ca_file={ca_file}"]
        self.process = subprocess.Popen(command, env={"PAGEFORK_TOKEN": token}, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def execute_sql(self, sql: str) -> dict[str, Any]:
        """Returns {"rows": ...} or {"error": the name of the result code}."""
        print(json.dumps(sql), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())


class ProductionCluster(Cluster):
    def start_node(self, node: Node, *flags: str) -> None:
        """Each node has its own group ID, by which a firewall rule can select it."""
        with open(node["log_file"], "a") as log_file:
            identity = {"user": USER_ID, "group": node["group_id"], "extra_groups": []}
            node["pid"] = subprocess.Popen([*node["command"], *flags], stdout=log_file, stderr=log_file, cwd="/", **identity).pid

    def send_request(
        self,
        method: str,
        path: str,
        body: Any = None,
        *,
        token: str = "",
        url: str = "",
        headers: dict[str, str] | None = None,
        timeout: float = 60,
    ) -> tuple[int, Any]:
        address = urlsplit(url or self.url)
        if address.scheme == "http":
            return super().send_request(method, address.path + path, body, token=token, url=url, headers=headers, timeout=timeout)
        context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        connection = http.client.HTTPSConnection(address.netloc, timeout=timeout, context=context)
        try:
            content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
            connection.request(
                method, address.path + path, content, {"Authorization": f"Bearer {token or self.admin_token}", **(headers or {})}
            )
            response = connection.getresponse()
            data = response.read()
            return response.status, json.loads(data) if "json" in response.getheader("Content-Type", "") else data
        finally:
            connection.close()

    def open_session(self, tenant: str, branch: str = "main", *, node_index: int = 0, **options: Any) -> psycopg.Connection:
        """Returns a PostgreSQL connection in autocommit mode."""
        defaults = {"host": "localhost", "port": FIRST_HTTP_PORT + node_index, "password": self.admin_token, "dbname": "postgres"}
        defaults |= {"connect_timeout": 90, "autocommit": True, "prepare_threshold": None}
        if self.url.startswith("https"):
            defaults |= {"sslmode": "verify-full", "sslrootcert": str(self.directory / "ca.pem")}
        return psycopg.connect(user=f"{tenant}~{branch}", **(defaults | options))

    def open_extension(self, url: str, token: str) -> ExtensionConnection:
        return ExtensionConnection(url, token, self.directory / "ca.pem")

    def cut_links(self, node: Node, targets: list[Node]) -> None:
        """Drops the packets of the connections that node opens to targets."""
        ports = ", ".join(target["address"].split(":")[1] for target in targets)
        rule = f"meta skgid {node['group_id']} tcp dport {{ {ports} }} drop"
        rules = f"table inet cuts {{\n chain output {{\n type filter hook output priority 0;\n {rule}\n }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def restore_links(self) -> None:
        subprocess.run(["nft", "delete", "table", "inet", "cuts"], check=True)


@contextmanager
def start_production_cluster(*query_flags: str, query_count: int = 3) -> Iterator[ProductionCluster]:
    """Each query node has TLS and its own --public-url."""
    assert "PAGEFORK_IN_NAMESPACES" in os.environ, "call enter_namespaces() first"
    with create_temporary_directory() as directory:
        subprocess.run([BINARY, "cluster", "init", "--output-dir", directory / "credentials"], check=True, capture_output=True)
        for path in [directory, directory / "credentials", directory / "credentials/join-secret"]:
            os.chown(path, USER_ID, USER_ID)
        issue_certificate(directory)
        join_list = ",".join(f"127.0.0.1:{FIRST_NODE_PORT + index}" for index in range(3))
        nodes, query_urls = [], []
        for index, role in enumerate(["controller"] * 3 + ["log"] * 3 + ["storage"] * 3 + ["query"] * query_count):
            address, data_directory = f"127.0.0.1:{FIRST_NODE_PORT + index}", f"{directory}/{role}-{index}"
            command = [BINARY, "node", "--role", role, "--listen", address, "--join", join_list, "--failure-domain", f"zone-{index % 3}"]
            command += ["--data-dir", data_directory, "--secret-file", directory / "credentials/join-secret", "--worker-threads", "3"]
            if role == "query":
                port = FIRST_HTTP_PORT + len(query_urls)
                query_urls.append(f"https://localhost:{port}")
                command += ["--http-listen", f"127.0.0.1:{port}", "--public-url", query_urls[-1], *query_flags]
                command += ["--tls-cert", directory / "fullchain.pem", "--tls-key", directory / "key.pem"]
            node = {"id": index, "role": role, "address": address, "data_dir": data_directory, "log_file": f"{data_directory}.log"}
            nodes.append(node | {"command": command, "group_id": USER_ID + index})
        cluster = ProductionCluster(BINARY, directory, {"url": query_urls[0], "query_urls": query_urls, "admin_token": "", "nodes": nodes})
        cluster.environment["SSL_CERT_FILE"] = str(directory / "ca.pem")
        try:
            for node in nodes:
                cluster.start_node(node)
            cluster.set_admin_token(recover_admin_token(directory / "credentials/join-secret", join_list))
            arguments = ["cluster", "status", "--wait", "--min-nodes", str(len(nodes)), "--timeout", "60s"]
            wait_until(lambda: cluster.run_command(*arguments, check=False).returncode == 0, 90, "cluster start")
            yield cluster
        finally:
            started_nodes = [node for node in nodes if "pid" in node]
            for node in started_nodes:
                signal_node(node, signal.SIGKILL)
            wait_until(lambda: not any(is_process_running(node["pid"]) for node in started_nodes), 30, "exit of the nodes")
