"""A backup holds its tenant as of one LSN, and is complete by itself.

All disks of a cleanly stopped cluster are snapshotted. A commit and a backup follow. The machine is reverted to the
snapshot, which includes a reboot, and the cluster is started with --force-recovery. New commits and another backup
follow. That backup must restore the new commits. With --control, it is created with --full.

Needs root: the script runs in its own mount namespace, where a new /dev/shm stands for the reboot.
"""

import os
import shutil
import subprocess
import sys

from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster

SELECT_ROWS = "SELECT * FROM accounts UNION ALL SELECT * FROM orders"


def replace_shared_memory() -> None:
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)


def main() -> None:
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
    replace_shared_memory()
    with create_temporary_directory() as directory:
        data_directory, location = directory / "data", directory / "location"
        with start_cluster(data_directory=data_directory) as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
            cluster.execute_sql("acme", "main", "CREATE TABLE accounts (v)", "CREATE TABLE orders (v)")
        shutil.copytree(data_directory, directory / "copy")

        with start_cluster(data_directory=data_directory) as cluster:
            cluster.execute_sql("acme", "main", "INSERT INTO accounts VALUES ('abandoned account')")
            cluster.run_command("backup", "create", location)
        shutil.rmtree(data_directory)
        (directory / "copy").rename(data_directory)
        replace_shared_memory()

        with start_cluster("--force-recovery", data_directory=data_directory) as cluster:
            cluster.execute_sql("acme", "main", "INSERT INTO accounts VALUES ('new account')")
            cluster.execute_sql("acme", "main", "INSERT INTO orders VALUES ('new order')")
            print(cluster.run_command("backup", "create", location, *(["--full"] if IS_CONTROL else [])).stdout, end="")
            print(cluster.run_command("backup", "verify", location).stdout, end="")
            cluster.run_command("backup", "restore", location, "--tenant", "acme", "--as", "restored")
            expected_rows, rows = (cluster.execute_sql(tenant, "main", SELECT_ROWS) for tenant in ("acme", "restored"))
            check_promise(rows == expected_rows, f"the tenant has {expected_rows}, and its backup restores {rows}")


run_script(main)
