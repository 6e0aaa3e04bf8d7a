"""Shared setup of the scripts: a temporary `pagefork up` cluster, a minimal client, and node faults.

With `--control`, a script leaves its trigger out, and must not show its bug.
"""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NoReturn
from urllib.parse import quote, urlsplit

Node = dict[str, Any]
BINARY = Path(os.environ["PAGEFORK_BINARY"]).absolute()
CHECKOUT = Path(__file__).resolve().parents[3]
# install.sh fills this directory.
INSTALL_DIRECTORY = Path("/opt/pagefork-known-issues")
FIRST_RELEASE_BINARY = INSTALL_DIRECTORY / "1f8eafa/bin/pagefork"
EXTENSION = BINARY.parent / "libpagefork"
IS_CONTROL = "--control" in sys.argv
ARGUMENTS = [argument for argument in sys.argv[1:] if argument != "--control"]
# tests/system/known_issues.rs interprets these.
EXIT_CODE_VIOLATION = 10
EXIT_CODE_INCONCLUSIVE = 11
# Errors of the script or the machine, which no timing explains.
SCRIPT_ERRORS = (AttributeError, FileNotFoundError, ImportError, NameError, PermissionError)


class Violation(Exception):
    """The product broke a promise."""


class SqlError(Exception):
    def __init__(self, code: str, message: str):
        super().__init__(f"{code}: {message}")
        self.code = code


def check_promise(condition: bool, description: str) -> None:
    if not condition:
        raise Violation(description)


def run_script(main: Callable[[], None], depends_on_timing: bool = False) -> NoReturn:
    """Only a Violation is the expected failure. With depends_on_timing, main may miss its sequence of events."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    try:
        main()
        print("the bug did not show")
    except Violation as violation:
        print(violation)
        sys.exit(EXIT_CODE_VIOLATION)
    except Exception as error:
        if not depends_on_timing or isinstance(error, SCRIPT_ERRORS):
            raise
        traceback.print_exc()
        print(f"the sequence of events was missed: {error!r}")
    sys.exit(EXIT_CODE_INCONCLUSIVE if depends_on_timing else 0)


def wait_until(condition: Callable[[], object], timeout_seconds: float, description: str) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} did not happen within {timeout_seconds} s")
        time.sleep(0.05)


def is_process_running(pid: int) -> bool:
    """The main thread becomes a zombie before the other threads exit, and those still hold the ports and file locks."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


def signal_node(node: Node, signal_number: int) -> None:
    if is_process_running(node["pid"]):
        with suppress(ProcessLookupError):
            os.kill(node["pid"], signal_number)


def signal_remaining_nodes(nodes: list[Node], cluster_directory: Path, signal_number: int) -> None:
    """Skips a process whose command does not name cluster_directory: it has reused the ID of a node that has exited."""
    for node in nodes:
        with suppress(OSError):
            if os.fsencode(cluster_directory) in Path(f"/proc/{node['pid']}/cmdline").read_bytes():
                os.kill(node["pid"], signal_number)


def decode_value(value: dict[str, Any]) -> Any:
    return int(value["value"]) if value["type"] == "integer" else value.get("value", value.get("base64"))


def recover_admin_token(secret_path: Path, join_list: str) -> str:
    """Waits for the controllers in join_list."""
    command: list[str | Path] = [BINARY, "key", "recover", "--secret-file", secret_path, "--join", join_list]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


class Cluster:
    def __init__(self, binary: Path, directory: Path, manifest: dict[str, Any]):
        self.binary = binary
        self.directory = directory
        self.url: str = manifest["url"]
        self.query_urls: list[str] = manifest["query_urls"]
        self.admin_token: str = manifest["admin_token"]
        self.nodes: list[Node] = manifest["nodes"]
        self.environment = os.environ | {"PAGEFORK_URL": self.url, "PAGEFORK_TOKEN": self.admin_token, "PGPASSWORD": self.admin_token}

    def set_admin_token(self, token: str) -> None:
        self.admin_token = self.environment["PAGEFORK_TOKEN"] = self.environment["PGPASSWORD"] = token

    def list_nodes(self, *roles: str) -> list[Node]:
        return [node for node in self.nodes if node["role"] in roles]

    def kill_node(self, node: Node) -> None:
        signal_node(node, signal.SIGKILL)
        wait_until(lambda: not is_process_running(node["pid"]), 30, f"exit of node {node['id']}")

    def start_node(self, node: Node, *flags: str) -> None:
        with open(node["log_file"], "a") as log_file:
            node["pid"] = subprocess.Popen([*node["command"], *flags], stdout=log_file, stderr=log_file).pid

    def run_command(
        self, *arguments: str | Path, check: bool = True, timeout: float = 300, **options: Any
    ) -> subprocess.CompletedProcess[str]:
        result = subprocess.run(
            [self.binary, *arguments], **{"env": self.environment, **options}, capture_output=True, text=True, timeout=timeout
        )
        if check and result.returncode:
            raise RuntimeError(f"pagefork {arguments} exited with {result.returncode}: {result.stderr[-500:]}")
        return result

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
        """Returns the status and the body, which is decoded if it is JSON."""
        connection = http.client.HTTPConnection(urlsplit(url or self.url).netloc, timeout=timeout)
        try:
            content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
            connection.request(method, path, content, {"Authorization": f"Bearer {token or self.admin_token}", **(headers or {})})
            response = connection.getresponse()
            data = response.read()
            return response.status, json.loads(data) if "json" in response.getheader("Content-Type", "") else data
        finally:
            connection.close()

    def call_api(self, method: str, path: str, body: Any = None, **options: Any) -> Any:
        """Like send_request, but raises unless the status is 2xx."""
        status, response = self.send_request(method, path, body, **options)
        if status >= 300:
            raise RuntimeError(f"{method} {path} returned {status}: {response}")
        return response

    def execute_sql(self, tenant: str, branch: str, *statements: str, **options: Any) -> list[list[Any]]:
        """Runs SQLite statements on one Hrana stream. Returns the last one's rows, or raises the first error."""
        requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements] + [{"type": "close"}]
        status, response = self.send_request(
            "POST", f"/db/{tenant}/{quote(branch, safe='')}/v3/pipeline", {"requests": requests}, **options
        )
        if status != 200:
            raise SqlError(response.get("code", str(status)) if isinstance(response, dict) else str(status), str(response))
        for result in response["results"]:
            if result["type"] == "error":
                raise SqlError(result["error"].get("code"), result["error"]["message"])
        return [[decode_value(value) for value in row] for row in response["results"][-2]["response"]["result"]["rows"]]


@contextmanager
def create_temporary_directory() -> Iterator[Path]:
    directory = Path(tempfile.mkdtemp(prefix="pagefork-known-issue-"))
    directory.chmod(0o755)
    try:
        yield directory
    finally:
        shutil.rmtree(directory, ignore_errors=True)


@contextmanager
def start_cluster(*flags: str, binary: Path = BINARY, data_directory: Path | None = None) -> Iterator[Cluster]:
    """Runs `pagefork up` with flags. A given data_directory is kept, so that it can be reopened."""
    with create_temporary_directory() as directory:
        manifest_path = (data_directory or directory / "cluster") / "cluster.json"
        manifest_path.unlink(missing_ok=True)
        command = [binary, "up", "--data-dir", manifest_path.parent, "--listen", "127.0.0.1:0", *flags]
        with (directory / "up.log").open("w") as log_file:
            supervisor = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        nodes: list[Node] = []
        try:
            wait_until(lambda: manifest_path.exists() or supervisor.poll() is not None, 120, "cluster start")
            if not manifest_path.exists():
                raise RuntimeError(f"pagefork up exited: {(directory / 'up.log').read_text()[-500:]!r}")
            cluster = Cluster(binary, directory, json.loads(manifest_path.read_text()))
            nodes = cluster.nodes
            yield cluster
        finally:
            signal_remaining_nodes(nodes, manifest_path.parent, signal.SIGCONT)
            supervisor.terminate()
            with suppress(subprocess.TimeoutExpired):
                supervisor.wait(60)
            supervisor.kill()
            signal_remaining_nodes(nodes, manifest_path.parent, signal.SIGKILL)
