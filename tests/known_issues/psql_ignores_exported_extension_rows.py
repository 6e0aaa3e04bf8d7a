"""After psql loads an export, an updated built-in row of `spatial_ref_sys` has its original value. --control uses `pagefork import`."""

import subprocess

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import SINGLE_NODES, create_postgres_tenant, get_branch_url, run_sql

PSQL_PATH = "/usr/lib/postgresql/15/bin/psql"


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        create_postgres_tenant(cluster, "maps", 15)
        cluster.run_command("branch", "create", "maps", "target")
        run_sql(cluster, "maps", "main", "CREATE EXTENSION postgis", "UPDATE spatial_ref_sys SET proj4text = 'changed' WHERE srid = 2000")
        path = cluster.directory / "maps.sql"
        cluster.run_command("export", "maps", "main", path)
        if IS_CONTROL:
            cluster.run_command("import", "maps", "target", path)
        else:
            command = [PSQL_PATH, "-Xq", "--file", path, get_branch_url(cluster, "maps", "target")]
            subprocess.run(command, env={"PGPASSWORD": cluster.admin_token}, capture_output=True, check=True)
        [(text,)] = run_sql(cluster, "maps", "target", "SELECT proj4text FROM spatial_ref_sys WHERE srid = 2000")
        check_promise(text == "changed", f"the row has proj4text={text!r}")


run_script(main)
