"""A PostgreSQL export omits an update of a built-in row of `spatial_ref_sys`. With --control, the row gets a new srid."""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import SINGLE_NODES, create_postgres_tenant, run_sql

UPDATE_ROW = f"UPDATE spatial_ref_sys SET proj4text = 'datum shift', srid = {990001 if IS_CONTROL else 2000} WHERE srid = 2000"


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        create_postgres_tenant(cluster, "maps", 15)
        run_sql(cluster, "maps", "main", "CREATE EXTENSION postgis", UPDATE_ROW)
        check_promise("datum shift" in cluster.run_command("export", "maps", "main", "-").stdout, "the export lacks the updated row")


run_script(main)
