"""The receipt of an earlier test restore lets `backup create` publish after a partial restore. The next restore omits tenants.

The standby cluster has one tenant of its own. The control omits the test restore.
"""

from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster

SINGLE_NODES = ("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1")
TENANTS = ["blog", "shop", "wiki"]


def main() -> None:
    with create_temporary_directory() as directory, start_cluster(*SINGLE_NODES) as standby:
        location = directory / "backups"
        standby.call_api("POST", "/v1/tenants", {"name": "healthcheck"})
        with start_cluster(*SINGLE_NODES) as primary:
            for name in TENANTS:
                primary.call_api("POST", "/v1/tenants", {"name": name})
                primary.execute_sql(name, "main", "CREATE TABLE t(value)")
            primary.run_command("backup", "create", location)
            if not IS_CONTROL:
                standby.run_command("backup", "restore", location)
                for name in TENANTS:
                    standby.call_api("DELETE", f"/v1/tenants/{name}?purge=true")
            for name in TENANTS:
                primary.execute_sql(name, "main", "INSERT INTO t VALUES (1)")
            primary.run_command("backup", "create", location)
        standby.run_command("backup", "restore", location, "--tenant", "shop")
        print(f"create exits with {standby.run_command('backup', 'create', location, check=False).returncode}")
        result = standby.run_command("backup", "restore", location, check=False)
        names = [tenant["name"] for tenant in standby.call_api("GET", "/v1/tenants")["tenants"]]
        check_promise(
            set(TENANTS) <= set(names),
            f"the restore exits with {result.returncode} and prints {result.stdout + result.stderr!r}; tenants={names}, expected also {TENANTS}",
        )


run_script(main)
