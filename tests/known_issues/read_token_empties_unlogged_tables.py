"""A `read` token cannot change a branch's data.

Usage: read_token_empties_unlogged_tables.py [15|18] [no_cgroups] [--control]
Sessions of a read token each run a SELECT that needs about a third of the instance's memory limit. With --control, they run in turn.
"""

from concurrent.futures import ThreadPoolExecutor

import psycopg
from backup_support import SINGLE_NODES
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, open_session, retry_sql, run_sql

SESSION_COUNT = 6
REPORT_QUERY = (
    "SELECT length(report), pg_sleep(2) FROM (SELECT string_agg(repeat('x', 1000), '') FROM generate_series(1, 40000)) AS _ (report)"
)


def run_report(session: psycopg.Connection) -> str:
    try:
        with session:
            session.execute(REPORT_QUERY)
    except psycopg.Error as error:
        return str(error).splitlines()[0]
    return "succeeded"


def main() -> None:
    flags = ["--postgres-memory-limit", "256MiB", *(["--postgres-no-cgroups"] if "no_cgroups" in ARGUMENTS else [])]
    with start_cluster(*SINGLE_NODES, *flags) as cluster, ThreadPoolExecutor(1 if IS_CONTROL else SESSION_COUNT) as executor:
        create_tenant(cluster, "shop", 18 if "18" in ARGUMENTS else 15)
        run_sql(cluster, "shop", "main", "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 1000) AS id")
        token = cluster.call_api("POST", "/v1/tenants/shop/tokens", {"access": "read", "branch": "main"})["token"]
        sessions = [open_session(cluster, "shop", password=token) for _ in range(SESSION_COUNT)]
        print("results of the queries:", set(executor.map(run_report, sessions)))
        [(row_count,)] = retry_sql(cluster, "shop", "main", "SELECT count(*) FROM carts")
        check_promise(row_count == 1000, f"after SELECT statements of a read token, the unlogged table has {row_count} rows, expected 1000")


run_script(main)
