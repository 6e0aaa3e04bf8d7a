"""Beside pg_stat_statements, CREATE EXTENSION IF NOT EXISTS of an installed extension writes to the catalogs.

Concurrent copies fail, and a grant on pg_stat_statements_reset becomes an initial privilege, which no dump contains.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from applications_support import format_url, run_sql, start_local_postgres
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import create_postgres_tenant

CREATE_EXTENSION = "CREATE EXTENSION IF NOT EXISTS vector"
PRIVILEGE = "EXECUTE ON FUNCTION pg_stat_statements_reset"


def list_problems(url: str) -> list[str]:
    problems = []
    run_sql(url, "CREATE EXTENSION pg_stat_statements", CREATE_EXTENSION, "CREATE ROLE monitor", f"GRANT {PRIVILEGE} TO monitor")
    with ThreadPoolExecutor() as executor, psycopg.connect(url) as session:
        session.execute(CREATE_EXTENSION)
        future = executor.submit(run_sql, url, CREATE_EXTENSION)
        time.sleep(2)
    if error := future.exception():
        problems.append(f"a concurrent {CREATE_EXTENSION} failed: {str(error).splitlines()[0]}")
    try:
        run_sql(url, f"REVOKE {PRIVILEGE} FROM monitor", "DROP ROLE monitor")
    except psycopg.errors.DependentObjectsStillExist as error:
        problems.append(f"DROP ROLE failed: {error.diag.message_detail}")
    return problems


def main() -> None:
    with start_local_postgres(18) as server:
        problems = list_problems(server)
        assert not problems, problems
    if IS_CONTROL:
        return
    with start_cluster() as cluster:
        create_postgres_tenant(cluster, "shop", 18)
        problems = list_problems(format_url(cluster, "shop~main"))
        check_promise(not problems, "; ".join(problems))


run_script(main)
