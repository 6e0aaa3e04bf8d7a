"""If the first backup of a restored tenant fails, a restore of the whole cluster says that no backup has it.

The tenant is restored in place, and the backup after that runs while the storage node is down. With --control, it is not restored, but changed.
"""

from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster

SINGLE_NODES = ("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1")


def main() -> None:
    with create_temporary_directory() as directory:
        location = directory / "backups"
        with start_cluster(*SINGLE_NODES) as cluster:
            for name in ("acme", "idle"):
                cluster.call_api("POST", "/v1/tenants", {"name": name})
                cluster.execute_sql(name, "main", "CREATE TABLE orders AS SELECT 1 AS id")
            cluster.run_command("backup", "create", location)
            if not IS_CONTROL:
                cluster.call_api("DELETE", "/v1/tenants/acme?purge=true")
                cluster.run_command("backup", "restore", location, "--tenant", "acme")
            cluster.execute_sql("acme", "main", "INSERT INTO orders VALUES (2)")
            cluster.kill_node(cluster.list_nodes("storage")[0])
            creation = cluster.run_command("backup", "create", location, check=False)
            if "lacks 1 tenants" not in creation.stderr:
                raise RuntimeError(f"expected one failed tenant: {creation.stderr}")
        with start_cluster(*SINGLE_NODES) as cluster:
            restore = cluster.run_command("backup", "restore", location, check=False)
            status, _ = cluster.send_request("GET", "/v1/tenants/acme")
            check_promise(status == 200, f"backup 1 has tenant acme, but the restore omitted it: {restore.stderr.strip()}")


run_script(main)
