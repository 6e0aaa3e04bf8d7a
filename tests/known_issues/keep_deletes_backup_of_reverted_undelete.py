"""docs/backup.md: the last backup before a rollback stays. `delete --keep` removes it if the rollback reverts a tenant's undelete.

All disks return to a snapshot in which `globex` was deleted, and one day passes (the roots' mtimes are moved back).
With --control, the undelete precedes the snapshot. Needs root: a new /dev/shm in a private mount namespace stands for the reboot.
"""

import os
import shutil
import subprocess
import sys
import time

from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster

SINGLE_NODES = ("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1")
ROOT_AGE_SECONDS = 25 * 3600


def replace_shared_memory() -> None:
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)


def main() -> None:
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
    replace_shared_memory()
    with create_temporary_directory() as directory:
        data_directory, location = directory / "data", directory / "location"
        with start_cluster(*SINGLE_NODES, data_directory=data_directory) as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
            cluster.execute_sql("acme", "main", "CREATE TABLE items (body)")
            cluster.call_api("POST", "/v1/tenants", {"name": "globex"})
            cluster.call_api("DELETE", "/v1/tenants/globex")
            if IS_CONTROL:
                cluster.run_command("tenant", "undelete", "globex")
            cluster.run_command("backup", "create", location)
        shutil.copytree(data_directory, directory / "snapshot")
        with start_cluster(data_directory=data_directory) as cluster:
            if not IS_CONTROL:
                cluster.run_command("tenant", "undelete", "globex")
            cluster.execute_sql("globex", "main", "CREATE TABLE orders AS SELECT 1")
            cluster.run_command("backup", "create", location)
        [root_path] = (location / "backups").glob("2-*")
        shutil.rmtree(data_directory)
        (directory / "snapshot").rename(data_directory)
        replace_shared_memory()

        with start_cluster(data_directory=data_directory) as cluster:
            for _ in range(2):
                cluster.run_command("backup", "create", location)
                result = cluster.run_command("backup", "delete", location, "--keep", "1", "--yes")
                print(result.stdout, result.stderr)
                check_promise(root_path.exists(), f"--keep deleted {root_path.name}, the only copy of the commit after the undelete")
                for path in root_path.parent.iterdir():
                    os.utime(path, (time.time(), time.time() - ROOT_AGE_SECONDS))


run_script(main, depends_on_timing=True)
