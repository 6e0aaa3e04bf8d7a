"""Workers that migrate their own databases at the same time fail on a function that stores a custom setting."""

from concurrent.futures import ThreadPoolExecutor

from applications_support import format_url, run_sql, start_local_postgres
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from psycopg.conninfo import make_conninfo
from reports_support import create_postgres_tenant

DATABASES = [f"test_{index}" for index in range(4)]
MIGRATION = ["BEGIN", "CREATE FUNCTION count_all() RETURNS integer SET app.bypass = 'on' RETURN 1", "SELECT pg_sleep(2)", "COMMIT"]


def list_errors(url: str) -> list[str]:
    run_sql(url, *(f"CREATE DATABASE {name}" for name in DATABASES))
    with ThreadPoolExecutor(len(DATABASES)) as executor:
        futures = [executor.submit(run_sql, make_conninfo(url, dbname=name), *MIGRATION) for name in DATABASES]
    return [str(future.exception()).splitlines()[0] for future in futures if future.exception()]


def main() -> None:
    with start_local_postgres(18) as server:
        errors = list_errors(server)
        assert not errors, errors
    if IS_CONTROL:
        return
    with start_cluster() as cluster:
        create_postgres_tenant(cluster, "shop", 18)
        errors = list_errors(format_url(cluster, "shop~main"))
        check_promise(not errors, f"{len(errors)} of {len(DATABASES)} migrations failed: {set(errors)}")


run_script(main)
