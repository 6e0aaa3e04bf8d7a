"""`pagefork up` reopens its data directory after a reboot.

The high-water marks are removed, as by a reboot, and another program listens on one log node's port. --control leaves the port free.
"""

import shutil
import socket
import subprocess
from contextlib import nullcontext, suppress
from pathlib import Path

from harness import BINARY, IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster, wait_until

TIMEOUT_SECONDS = 40


def main() -> None:
    with create_temporary_directory() as directory:
        data_directory = directory / "cluster"
        mark_directories: set[Path] = set()
        with start_cluster(data_directory=data_directory) as cluster:
            for node in cluster.list_nodes("controller", "log"):
                for descriptor in Path(f"/proc/{node['pid']}/fd").iterdir():
                    with suppress(OSError):
                        if (path := descriptor.readlink()).suffix == ".mark":
                            mark_directories.add(path.parent)
        for path in mark_directories:
            shutil.rmtree(path)
        omitted_node, waiting_node, _ = cluster.list_nodes("log")
        host, port = omitted_node["address"].split(":")
        manifest_path = data_directory / "cluster.json"
        command = [BINARY, "up", "--data-dir", data_directory, "--listen", "127.0.0.1:0"]
        with (
            nullcontext() if IS_CONTROL else socket.create_server((host, int(port))),
            subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as supervisor,
        ):
            try:
                wait_until(manifest_path.exists, TIMEOUT_SECONDS, "cluster start")
            except TimeoutError:
                check_promise(
                    "after a reboot this disk could be an old copy" not in Path(waiting_node["log_file"]).read_text(),
                    f"after {TIMEOUT_SECONDS} s, the log still waits for the omitted node {omitted_node['address']}",
                )
                raise
            finally:
                supervisor.terminate()


run_script(main, depends_on_timing=True)
