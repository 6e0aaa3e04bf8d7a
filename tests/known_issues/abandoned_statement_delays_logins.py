"""The idle stop of a branch with an unlogged table waits for an abandoned statement that ignores interrupts, and so do logins.

With --control, the table is logged.
"""

import time

import psycopg
from backup_support import SINGLE_NODES
from harness import IS_CONTROL, Violation, run_script, start_cluster
from postgres_support import create_branch, create_tenant, open_session, retry_sql, run_sql

# Each position matches 50,000 characters before it fails, and the search checks for no interrupt.
UNINTERRUPTIBLE_QUERY = b"SELECT strpos(repeat('a', 6000000), 'b' || repeat('a', 50000))"
IDLE_STOP_SECONDS = 20
LOGIN_TIMEOUT_SECONDS = 45


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        create_tenant(cluster, "shop", 18)
        run_sql(cluster, "shop", "main", f"CREATE {'' if IS_CONTROL else 'UNLOGGED'} TABLE carts (id int)")
        create_branch(cluster, "shop", "job", ttl_seconds=3600)
        session = open_session(cluster, "shop", "job")
        session.pgconn.send_query(UNINTERRUPTIBLE_QUERY)
        time.sleep(1)
        session.pgconn.finish()
        time.sleep(IDLE_STOP_SECONDS)
        try:
            retry_sql(cluster, "shop", "job", "SELECT 1", timeout_seconds=LOGIN_TIMEOUT_SECONDS)
        except psycopg.OperationalError as error:
            raise Violation(f"no login succeeded within {LOGIN_TIMEOUT_SECONDS} s: {error}") from error
        finally:
            for node in cluster.list_nodes("query"):
                cluster.kill_node(node)


run_script(main, depends_on_timing=True)
