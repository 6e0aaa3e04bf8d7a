"""After an upgrade from 0.1.0, nodes with full disks exit, and the earlier release no longer starts either. Needs root.

The argument selects the role with full disks: `storage` (default), `log` or `controller`.
`--control` creates the cluster with the current release, and restarts it on equally full disks.
"""

import os
import shutil
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from harness import (
    ARGUMENTS,
    BINARY,
    FIRST_RELEASE_BINARY,
    IS_CONTROL,
    check_promise,
    create_temporary_directory,
    run_script,
    start_cluster,
)

ROLE = ARGUMENTS[0] if ARGUMENTS else "storage"
FLUSH_SECONDS = 20


def read_rows(binary: Path, data_directory: Path) -> object:
    try:
        with start_cluster(binary=binary, data_directory=data_directory) as cluster:
            return cluster.execute_sql("acme", "main", "SELECT value FROM items")
    except RuntimeError as error:
        return str(error)[-200:]


def main() -> None:
    initial_binary = BINARY if IS_CONTROL else FIRST_RELEASE_BINARY
    with create_temporary_directory() as directory, ExitStack() as mounts:
        data_directory = directory / "cluster"
        with start_cluster(binary=initial_binary, data_directory=data_directory) as cluster:
            node_directories = [node["data_dir"] for node in cluster.list_nodes(ROLE)]
        for path in node_directories:
            shutil.move(path, f"{path}.original")
            os.mkdir(path)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "none", path], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", path])
            shutil.copytree(f"{path}.original", path, dirs_exist_ok=True)
            shutil.rmtree(f"{path}.original")
        with start_cluster(binary=initial_binary, data_directory=data_directory) as cluster:
            cluster.run_command("tenant", "create", "acme")
            cluster.execute_sql("acme", "main", "CREATE TABLE items AS SELECT 1 AS value")
            time.sleep(FLUSH_SECONDS)
        for path in node_directories:
            subprocess.run(["dd", "if=/dev/zero", f"of={path}/filler", "bs=4096"], capture_output=True)
        upgrade_result = read_rows(BINARY, data_directory)
        rollback_result = read_rows(initial_binary, data_directory)
        check_promise(upgrade_result == [[1]], f"{upgrade_result=}, {rollback_result=}")


run_script(main)
