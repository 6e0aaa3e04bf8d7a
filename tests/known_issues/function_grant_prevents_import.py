"""After GRANT EXECUTE ON ALL FUNCTIONS beside pg_stat_statements, a branch's export cannot be imported, and --detach fails."""

from applications_support import format_url, run_sql
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import create_postgres_tenant


def main() -> None:
    problems = []
    with start_cluster() as cluster:
        for major_version in [15, 18]:
            tenant, dump_path = f"shop{major_version}", cluster.directory / f"shop{major_version}.dump"
            create_postgres_tenant(cluster, tenant, major_version)
            cluster.run_command("branch", "create", tenant, "empty")
            statements = ["CREATE EXTENSION pg_stat_statements", "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO app"]
            run_sql(format_url(cluster, f"{tenant}~main"), "CREATE ROLE app", *(reversed(statements) if IS_CONTROL else statements))
            cluster.run_command("export", tenant, "main", dump_path)
            commands = {
                "import": ["import", tenant, "empty", dump_path],
                "--detach": ["branch", "create", tenant, "detached", "--detach"],
                "--schema-only": ["branch", "create", tenant, "schema", "--schema-only"],
                "--template": ["tenant", "create", f"{tenant}-copy", "--template", tenant],
            }
            for name, arguments in commands.items():
                result = cluster.run_command(*arguments, check=False)
                if result.returncode:
                    problems.append(f"version {major_version}, {name}: {result.stderr.rpartition('ERROR: ')[2].splitlines()[0]}")
    check_promise(not problems, "; ".join(problems))


run_script(main)
