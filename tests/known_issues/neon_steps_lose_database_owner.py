"""After the guide's five steps for a move from Neon, the application's role cannot run its migrations."""

import subprocess

import psycopg
from applications_support import POSTGRES_BIN_DIRECTORIES, format_url, run_sql, start_local_postgres
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import create_postgres_tenant

CREATE_ROLES = ["CREATE ROLE neondb_owner LOGIN PASSWORD 'secret'", "CREATE ROLE other_application LOGIN PASSWORD 'secret'"]
MIGRATIONS = ["CREATE SCHEMA IF NOT EXISTS drizzle", "CREATE TABLE teams (id integer)", "CREATE INDEX ON users (name)"]


def list_errors(url: str, statements: list[str]) -> list[str]:
    errors = []
    for statement in statements:
        try:
            run_sql(url, statement)
        except psycopg.Error as error:
            errors.append(f"{statement}: {str(error).splitlines()[0]}")
    return errors


def main() -> None:
    problems = []
    with start_cluster() as cluster:
        for major_version in [15, 18]:
            tenant, dump_path = f"shop{major_version}", cluster.directory / f"shop{major_version}.dump"
            with start_local_postgres(major_version) as server:
                run_sql(server, *CREATE_ROLES, "CREATE DATABASE neondb OWNER neondb_owner", "REVOKE CONNECT ON DATABASE neondb FROM PUBLIC")
                source_url = f"{server} dbname=neondb user=neondb_owner"
                run_sql(source_url, "CREATE TABLE users (name text)", "CREATE SCHEMA drizzle")
                dump_option = "--create" if IS_CONTROL else "--format=custom"
                subprocess.run(
                    [POSTGRES_BIN_DIRECTORIES[major_version] / "pg_dump", dump_option, "--file", dump_path, source_url], check=True
                )
                assert not list_errors(source_url, MIGRATIONS)
                assert list_errors(f"{server} dbname=neondb user=other_application", ["SELECT"])
            create_postgres_tenant(cluster, tenant, major_version)
            run_sql(format_url(cluster, f"{tenant}~main"), *CREATE_ROLES)
            cluster.run_command("import", tenant, "main", dump_path, "--check")
            cluster.run_command("import", tenant, "main", dump_path)
            errors = list_errors(format_url(cluster, f"{tenant}~main~~neondb_owner", "secret"), MIGRATIONS)
            if not list_errors(format_url(cluster, f"{tenant}~main~~other_application", "secret"), ["SELECT"]):
                errors.append("a role without CONNECT in the source can log in")
            problems += [f"version {major_version}: {error}" for error in errors]
    check_promise(not problems, "; ".join(problems))


run_script(main)
