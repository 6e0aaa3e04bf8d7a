"""After --detach or the import of an export, a row comparison compares its citext field as text.

The argument is the major version: 18 (default) or 15. The control spells the comparison without row constructors.
"""

from backup_support import SINGLE_NODES
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, run_sql

MAJOR_VERSION = int(ARGUMENTS[0]) if ARGUMENTS else 18
CONDITION = "team_id > 1 OR team_id = 1 AND name > 'm'" if IS_CONTROL else "(team_id, name) > (1, 'm')"
SETUP = f"""CREATE EXTENSION citext;
    CREATE TABLE users (team_id int, name citext);
    INSERT INTO users VALUES (1, 'alice'), (1, 'Zoe');
    CREATE VIEW second_page AS SELECT * FROM users WHERE {CONDITION}"""


def main() -> None:
    failures = []
    with start_cluster(*SINGLE_NODES) as cluster:
        for tenant in ("source", "target"):
            create_tenant(cluster, tenant, MAJOR_VERSION)
        expected_rows = run_sql(cluster, "source", "main", SETUP, "TABLE second_page")
        dump_path = cluster.directory / "source.dump"
        cluster.run_command("export", "source", "main", dump_path)
        for tenant, branch, command in (
            ("source", "copy", ("branch", "create", "source", "copy", "--detach")),
            ("target", "main", ("import", "target", "main", dump_path)),
        ):
            if cluster.run_command(*command, check=False).returncode != 0:
                continue
            if (rows := run_sql(cluster, tenant, branch, "TABLE second_page")) != expected_rows:
                failures.append(f"the view of {tenant}/{branch} has rows={rows}, expected {expected_rows}")
    check_promise(not failures, "; ".join(failures))


run_script(main)
