"""A tenant that cannot be restored does not prevent the restore of the others.

The new cluster's query node has no PostgreSQL, which by docs/postgres.md leaves SQLite tenants unaffected.
With --control, it has only another major version, so the PostgreSQL tenants fail with another error code.
"""

from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster

# The number of tenants that a restore processes concurrently.
POSTGRES_TENANT_COUNT = 16


def main() -> None:
    with create_temporary_directory() as directory:
        location = directory / "backups"
        with start_cluster("--postgres-idle-timeout-seconds", "1") as cluster:
            for index in range(POSTGRES_TENANT_COUNT):
                cluster.call_api("POST", "/v1/tenants", {"name": f"postgres-{index}", "engine": "postgres", "postgres_version": 15})
            cluster.call_api("POST", "/v1/tenants", {"name": "sqlite"})
            cluster.execute_sql("sqlite", "main", "CREATE TABLE notes (body)")
            cluster.run_command("backup", "create", location)

        with start_cluster("--postgres-bin-dir", "/opt/postgresql-18/bin" if IS_CONTROL else str(directory)) as cluster:
            result = cluster.run_command("backup", "restore", location, check=False)
            names = [tenant["name"] for tenant in cluster.call_api("GET", "/v1/tenants")["tenants"]]
            check_promise("sqlite" in names, f"the restore never attempted the SQLite tenant: {result.stderr[:300]}")


run_script(main)
