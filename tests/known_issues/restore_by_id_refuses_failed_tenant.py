"""`restore ID --tenant NAME` refuses a tenant for which that backup failed, instead of taking it from an older one.

With --control, the command has no --tenant, and takes the older copy.
"""

import json

from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster

SINGLE_NODES = ("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1")


def main() -> None:
    with create_temporary_directory() as directory:
        location = directory / "backups"
        with start_cluster(*SINGLE_NODES) as cluster:
            for name in ("acme", "idle"):
                cluster.call_api("POST", "/v1/tenants", {"name": name})
            cluster.run_command("backup", "create", location)
            cluster.execute_sql("acme", "main", "CREATE TABLE orders (id)")
            cluster.kill_node(cluster.list_nodes("storage")[0])
            backup_id = json.loads(cluster.run_command("backup", "create", location, "--json", check=False).stdout)["id"]
        with start_cluster(*SINGLE_NODES) as cluster:
            restore = cluster.run_command(
                "backup", "restore", location, backup_id, *(() if IS_CONTROL else ("--tenant", "acme")), check=False
            )
            check_promise(restore.returncode == 0, f"an older backup has the failed tenant, but: {restore.stderr.strip()}")


run_script(main)
