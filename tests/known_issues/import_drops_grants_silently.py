"""A PostgreSQL import keeps grants, or fails and changes nothing.

PostgreSQL answers a GRANT or REVOKE without the grant option with a warning, which the import ignores. The first three
statements are those that pg_dump writes. With --control, the object is an ordinary table.
"""

from backup_support import SINGLE_NODES, connect_postgres
from harness import IS_CONTROL, check_promise, run_script, start_cluster

# Each script, and a condition that holds after a superuser has run it.
CONTROL_CASES = [("CREATE TABLE public.t (v integer); GRANT SELECT ON TABLE public.t TO app;", "has_table_privilege('app', 't', 'SELECT')")]
CASES = [
    ("GRANT SELECT ON TABLE pg_catalog.pg_statistic TO app;", "has_table_privilege('app', 'pg_statistic', 'SELECT')"),
    ("REVOKE ALL ON LANGUAGE plpgsql FROM PUBLIC;", "NOT has_language_privilege('app', 'plpgsql', 'USAGE')"),
    (
        "CREATE EXTENSION pgcrypto; GRANT ALL ON FUNCTION public.digest(text, text) TO app WITH GRANT OPTION;",
        "has_function_privilege('app', 'digest(text, text)', 'EXECUTE WITH GRANT OPTION')",
    ),
    (
        """CREATE ROLE payroll; GRANT payroll TO postgres;
        CREATE TABLE salaries (amount integer); GRANT SELECT ON salaries TO app; ALTER TABLE salaries OWNER TO payroll;
        REVOKE payroll FROM postgres; REVOKE SELECT ON salaries FROM app;""",
        "NOT has_table_privilege('app', 'salaries', 'SELECT')",
    ),
]


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "shop", "engine": "postgres"})
        path, failed_conditions = cluster.directory / "script.sql", []
        for index, (script, condition) in enumerate(CONTROL_CASES if IS_CONTROL else CASES):
            path.write_text(f"CREATE ROLE app; {script}")
            cluster.call_api("POST", "/v1/tenants/shop/branches", {"name": f"case{index}"})
            if cluster.run_command("import", "shop", f"case{index}", path, check=IS_CONTROL).returncode == 0:
                with connect_postgres(cluster, "shop", f"case{index}") as connection:
                    if connection.execute(f"SELECT {condition}").fetchone() != (True,):
                        failed_conditions.append(condition)
        check_promise(not failed_conditions, f"each import succeeded, but these conditions are false: {failed_conditions}")


run_script(main)
