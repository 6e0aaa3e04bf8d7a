"""A PostgreSQL import keeps a session's value of a setting that is also assigned locally, or fails.

A DO block assigns the current local value, or concatenates the keyword SET. The control has a separate SET statement.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, run_sql

ASSIGNMENT = "SET app.id = 1;"
SCRIPTS = {
    "same-value": f"BEGIN; SET LOCAL app.id = 2; SET app.id = 3; SET LOCAL app.id = 1; DO $$BEGIN {ASSIGNMENT} END$$; END;",
    "concatenated": "SET LOCAL app.id = 2; DO $$BEGIN EXECUTE concat_ws(' ', 'SET', lower('APP.ID'), '= 1'); END$$;",
}


def main() -> None:
    with start_cluster() as cluster:
        path, differences = cluster.directory / "script.sql", []
        for tenant, script in SCRIPTS.items():
            create_tenant(cluster, tenant, 18)
            path.write_text(f"{ASSIGNMENT if IS_CONTROL else script} CREATE TABLE results AS SELECT current_setting('app.id');")
            if cluster.run_command("import", tenant, "main", path, check=IS_CONTROL).returncode == 0:
                rows = run_sql(cluster, tenant, "main", "SELECT * FROM results")
                if rows != [("1",)]:
                    differences.append(f"{tenant}: {rows} instead of '1'")
        check_promise(not differences, "; ".join(differences))


run_script(main)
