"""A PostgreSQL import accepts valid scripts with deferred keys, and a GRANT on an extension's function in a DO block.

The control's keys are immediate, and its GRANT is a separate statement.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant

KEY_MODE = "" if IS_CONTROL else "INITIALLY DEFERRED"
TABLE = f"CREATE TABLE nodes (id integer PRIMARY KEY, parent_id integer CONSTRAINT fk REFERENCES nodes {KEY_MODE});"
GRANT = "GRANT ALL ON FUNCTION digest(text, text) TO app;"
SCRIPTS = {
    "shared-name": f"{TABLE} BEGIN; CREATE TABLE posts (id integer CONSTRAINT fk REFERENCES nodes); COMMIT;",
    "index": f"{TABLE} INSERT INTO nodes VALUES (1, 1); CREATE INDEX ON nodes (parent_id);",
    "grant": "CREATE EXTENSION pgcrypto; CREATE ROLE app;" + (GRANT if IS_CONTROL else f"DO $$BEGIN {GRANT} END$$;"),
}


def main() -> None:
    with start_cluster() as cluster:
        path, refused_cases = cluster.directory / "script.sql", []
        for tenant, script in SCRIPTS.items():
            create_tenant(cluster, tenant, 18)
            path.write_text(script)
            if cluster.run_command("import", tenant, "main", path, check=IS_CONTROL).returncode:
                refused_cases.append(tenant)
        check_promise(not refused_cases, f"the import refused {refused_cases}")


run_script(main)
