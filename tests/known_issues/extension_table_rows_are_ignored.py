"""`branch diff` misses changed rows of PostGIS's `spatial_ref_sys`, and `--detach` reverts an updated one.

The control changes an ordinary table with the same rows. A refusal of the copy counts as a fix.
"""

import json

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_branch
from reports_support import SINGLE_NODES, create_postgres_tenant, run_sql

TABLE = "reference_systems" if IS_CONTROL else "spatial_ref_sys"
CHANGE_ROWS = f"""INSERT INTO {TABLE} (srid, proj4text) VALUES (990001, '+proj=longlat');
    UPDATE {TABLE} SET proj4text = proj4text || ' +towgs84=1,2,3' WHERE srid = 2000"""
QUERY = f"SELECT srid, md5(proj4text) FROM {TABLE} WHERE srid IN (2000, 990001)"


def main() -> None:
    failures = []
    with start_cluster(*SINGLE_NODES) as cluster:
        create_postgres_tenant(cluster, "maps", 15)
        run_sql(cluster, "maps", "main", "CREATE EXTENSION postgis", "CREATE TABLE reference_systems AS TABLE spatial_ref_sys")
        create_branch(cluster, "maps", "survey")
        expected_rows = run_sql(cluster, "maps", "survey", CHANGE_ROWS, QUERY)
        if not json.loads(cluster.run_command("branch", "diff", "maps", "survey", "--json").stdout)["tables"]:
            failures.append("the diff reports no row after an INSERT and an UPDATE")
        if cluster.run_command("branch", "create", "maps", "copy", "--parent", "survey", "--detach", check=IS_CONTROL).returncode == 0:
            failures += [
                f"the detached copy lacks the change of srid={srid}"
                for srid, _ in set(expected_rows) - set(run_sql(cluster, "maps", "copy", QUERY))
            ]
    check_promise(not failures, "; ".join(failures))


run_script(main)
