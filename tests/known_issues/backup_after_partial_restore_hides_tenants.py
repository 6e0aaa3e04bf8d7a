"""After a restore that could not begin a tenant, a backup of the replacement cluster becomes the default source without that tenant.

The replacement cluster first lacks the tenant's version of PostgreSQL. With --control, no backup runs between the two restores.
"""

import json

from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster

SINGLE_NODES = ("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1")
POSTGRES_15 = ("--postgres-bin-dir", "/usr/lib/postgresql/15/bin")
POSTGRES_18 = ("--postgres-bin-dir", "/opt/postgresql-18/bin")


def main() -> None:
    with create_temporary_directory() as directory:
        location = directory / "backups"
        with start_cluster(*SINGLE_NODES, *POSTGRES_15) as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
            cluster.call_api("POST", "/v1/tenants", {"name": "shop", "engine": "postgres"}, timeout=120)
            cluster.run_command("sql", "shop", "main", "CREATE TABLE orders (id integer)")
            cluster.run_command("backup", "create", location)
        with start_cluster(*SINGLE_NODES, *POSTGRES_18, data_directory=directory / "replacement") as cluster:
            print("first restore:", cluster.run_command("backup", "restore", location, check=False).stderr)
            if not IS_CONTROL:
                creation = cluster.run_command("backup", "create", location, check=False)
                print(f"create exited with {creation.returncode}: {creation.stdout}{creation.stderr}")
        with start_cluster(*POSTGRES_15, data_directory=directory / "replacement") as cluster:
            restore = cluster.run_command("backup", "restore", location, check=False)
            names = [tenant["name"] for tenant in json.loads(cluster.run_command("tenant", "list", "--json").stdout)]
            check_promise(
                names == ["acme", "shop"],
                f"after the repeated restore the cluster has tenants={names}; the command printed {restore.stderr!r}",
            )


run_script(main)
