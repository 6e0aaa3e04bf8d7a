"""An import of `pg_dumpall --roles-only` merges the grants of two grantors, so a member can no longer `SET ROLE`.

The source is a branch on version 18, on which a role with CREATEROLE has created another and granted it to itself.
In the control, `postgres` creates and grants that role.
"""

import subprocess

from connectors_support import SINGLE_NODES, execute_postgres
from harness import IS_CONTROL, check_promise, run_script, start_cluster

CREATE_ROLES = f"""CREATE ROLE migrator LOGIN CREATEROLE; {"" if IS_CONTROL else "SET ROLE migrator;"}
    CREATE ROLE app_owner; GRANT app_owner TO migrator"""
READ_PRIVILEGES = (
    "SELECT mode FROM unnest(ARRAY['USAGE', 'SET', 'USAGE WITH ADMIN OPTION']) AS mode WHERE pg_has_role('migrator', 'app_owner', mode)"
)


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        for tenant in ("source", "target"):
            cluster.run_command("tenant", "create", tenant, "--engine", "postgres", "--postgres-version", "18")
        execute_postgres(cluster, "source", "main", CREATE_ROLES)
        url, path = cluster.call_api("GET", "/v1/tenants/source/branches/main")["url"], cluster.directory / "roles.sql"
        subprocess.run(
            ["/opt/postgresql-18/bin/pg_dumpall", "--roles-only", "--dbname", url, "--file", path], env=cluster.environment, check=True
        )
        print(*(line for line in path.read_text().splitlines() if "TO migrator" in line), sep="\n")
        cluster.run_command("import", "target", "main", path)
        expected_rows, rows = (execute_postgres(cluster, tenant, "main", READ_PRIVILEGES) for tenant in ("source", "target"))
        check_promise(rows == expected_rows, f"the import succeeded, but migrator has {rows} on app_owner, expected {expected_rows}")


run_script(main)
