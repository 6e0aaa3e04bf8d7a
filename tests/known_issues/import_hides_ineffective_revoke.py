"""A PostgreSQL import refuses a grant or revocation without effect.

Usage: import_hides_ineffective_revoke.py [function] [block] [--control]     (default: every case)
The script hides function bodies from other roles, while client_min_messages is `error`. With --control, that setting is `warning`.
"""

from backup_support import SINGLE_NODES
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, run_sql

MESSAGE_LEVEL = "warning" if IS_CONTROL else "error"
REVOKE_SQL = "REVOKE SELECT ON pg_catalog.pg_proc FROM PUBLIC"
SCRIPTS = {
    "function": f"CREATE FUNCTION restrict_access() RETURNS void LANGUAGE sql SET client_min_messages = {MESSAGE_LEVEL} AS '{REVOKE_SQL}';\nSELECT restrict_access();",
    "block": f"DO $$ BEGIN SET LOCAL client_min_messages = {MESSAGE_LEVEL}; {REVOKE_SQL}; END $$;",
}


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        failed_cases = []
        for case in ARGUMENTS or SCRIPTS:
            create_tenant(cluster, case, 15)
            script_path = cluster.directory / f"{case}.sql"
            script_path.write_text(f"CREATE ROLE analyst;\n{SCRIPTS[case]}\n")
            result = cluster.run_command("import", case, "main", script_path, check=False)
            print(f"{case}: import exited with {result.returncode}: {result.stdout.strip()} {result.stderr.strip()}")
            if result.returncode and "pg_proc" not in result.stderr:
                raise RuntimeError("the import failed for another reason than its REVOKE")
            if not result.returncode and run_sql(cluster, case, "main", "SELECT has_table_privilege('analyst', 'pg_proc', 'SELECT')") == [
                (True,)
            ]:
                failed_cases.append(case)
        check_promise(not failed_cases, f"the import succeeded, but the role keeps the revoked privilege: {failed_cases}")


run_script(main)
