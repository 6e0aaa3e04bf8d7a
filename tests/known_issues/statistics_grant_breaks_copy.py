"""With pg_stat_statements, a grant on the functions of its schema makes `--detach` and the import of an export fail.

After a later CREATE EXTENSION, both succeed and lose that grant. The control grants nothing.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import SINGLE_NODES, create_postgres_tenant, run_sql

GRANT = "SELECT 1" if IS_CONTROL else "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO app"
QUERY = "SELECT has_function_privilege('app', 'pg_stat_statements_reset'::regproc, 'EXECUTE')"


def main() -> None:
    failures = []
    with start_cluster(*SINGLE_NODES) as cluster:
        create_postgres_tenant(cluster, "shop", 18)
        run_sql(cluster, "shop", "main", "CREATE EXTENSION pg_stat_statements", "CREATE ROLE app")
        for name, statement in (("granted", GRANT), ("extended", "CREATE EXTENSION pgcrypto")):
            expected_rows = run_sql(cluster, "shop", "main", statement, QUERY)
            path = cluster.directory / f"{name}.dump"
            cluster.run_command("export", "shop", "main", path)
            create_postgres_tenant(cluster, name, 18)
            run_sql(cluster, name, "main", "CREATE ROLE app")
            for copy, arguments in (
                (("shop", name), ["branch", "create", "shop", name, "--detach"]),
                ((name, "main"), ["import", name, "main", path]),
            ):
                result = cluster.run_command(*arguments, check=False)
                if result.returncode:
                    failures.append(f"the copy to {copy} fails: {result.stderr.partition('ERROR: ')[2][:60]!r}")
                elif run_sql(cluster, *copy, QUERY) != expected_rows:
                    failures.append(f"the copy to {copy} has lost the grant")
    check_promise(not failures, "; ".join(failures))


run_script(main)
