"""Once an application's role holds all 97 sessions, no token can log in to end them."""

from contextlib import ExitStack

import psycopg
from applications_support import format_url, run_sql, start_local_postgres
from harness import IS_CONTROL, Violation, run_script, start_cluster
from reports_support import create_postgres_tenant

MAX_SESSION_COUNT = 100


def exhaust_and_terminate_sessions(admin_url: str, role_url: str) -> None:
    run_sql(admin_url, "CREATE ROLE app LOGIN PASSWORD 'secret'")
    with ExitStack() as sessions:
        for session_count in range(MAX_SESSION_COUNT):
            try:
                sessions.callback(psycopg.connect(role_url).close)
            except psycopg.OperationalError:
                break
        try:
            run_sql(admin_url, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'app'")
        except psycopg.OperationalError as error:
            raise Violation(
                f"beside {session_count} idle sessions of a role, the administrator got: {str(error).partition('FATAL:')[2].strip()}"
            ) from error


def main() -> None:
    if IS_CONTROL:
        with start_local_postgres(18) as server:
            return exhaust_and_terminate_sessions(server, f"{server} user=app dbname=postgres")
    with start_cluster() as cluster:
        create_postgres_tenant(cluster, "shop", 18)
        exhaust_and_terminate_sessions(format_url(cluster, "shop~main"), format_url(cluster, "shop~main~~app", "secret"))


run_script(main)
