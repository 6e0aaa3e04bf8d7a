"""A replacement cluster that once ran a test restore publishes a backup after a partial restore. The next restore omits tenants.

The control omits the test restore.
"""

from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster

SINGLE_NODES = ("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1")
TENANTS = ["blog", "shop", "wiki"]


def main() -> None:
    with create_temporary_directory() as directory:
        location = directory / "backups"
        with start_cluster(*SINGLE_NODES) as cluster:
            for name in TENANTS:
                cluster.call_api("POST", "/v1/tenants", {"name": name})
                cluster.execute_sql(name, "main", "CREATE TABLE t(value)")
            cluster.run_command("backup", "create", location)
        with start_cluster(*SINGLE_NODES) as cluster:
            if not IS_CONTROL:
                cluster.run_command("backup", "restore", location)
                for name in TENANTS:
                    cluster.call_api("DELETE", f"/v1/tenants/{name}?purge=true")
            cluster.run_command("backup", "restore", location, "--tenant", "shop")
            cluster.run_command("backup", "create", location, check=False)
            result = cluster.run_command("backup", "restore", location, check=False)
            names = [tenant["name"] for tenant in cluster.call_api("GET", "/v1/tenants")["tenants"]]
            check_promise(names == TENANTS, f"the restore prints {result.stdout + result.stderr!r}; tenants={names}, expected {TENANTS}")


run_script(main)
