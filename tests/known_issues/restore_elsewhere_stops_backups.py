"""After a test restore into another cluster, a restore in place makes every later backup of the whole cluster fail.

--control omits the test restore.
"""

from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster


def main() -> None:
    with create_temporary_directory() as directory, start_cluster() as cluster:
        location = directory / "backups"
        for name in ("kept", "removed"):
            cluster.call_api("POST", "/v1/tenants", {"name": name})
            cluster.execute_sql(name, "main", "CREATE TABLE item (value)")
        cluster.run_command("backup", "create", location)
        if not IS_CONTROL:
            with start_cluster() as test_cluster:
                test_cluster.run_command("backup", "restore", location)
        for name in ("kept", "removed"):
            cluster.call_api("DELETE", f"/v1/tenants/{name}")
        cluster.run_command("backup", "restore", location, "--tenant", "kept")
        cluster.call_api("POST", "/v1/tenants", {"name": "new"})
        results = [cluster.run_command("backup", "create", location, *flags, check=False) for flags in ([], ["--full"])]
        check_promise(any(result.returncode == 0 for result in results), f"the original cluster cannot be backed up: {results[0].stderr}")


run_script(main)
