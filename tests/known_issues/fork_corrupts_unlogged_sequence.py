"""On PostgreSQL 18.1, a fork or a takeover corrupts the sequence of a new unlogged table.

A local server of the same build keeps the sequence through a crash. With --control, the table is logged.
"""

import psycopg
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import EARLIER_POSTGRES_DIRECTORY, create_branch, create_tenant, get_query_node, retry_sql, run_sql


def main() -> None:
    errors = {}
    with start_cluster("--query-nodes", "2", "--postgres-bin-dir", EARLIER_POSTGRES_DIRECTORY) as cluster:
        create_tenant(cluster, "shop", 18)
        create_branch(cluster, "shop", "staging")
        statement = f"CREATE {'' if IS_CONTROL else 'UNLOGGED'} TABLE carts (id serial PRIMARY KEY)"
        [(lsn,)] = run_sql(cluster, "shop", "staging", statement, "SELECT pagefork_lsn()")
        create_branch(cluster, "shop", "at-lsn", "staging", lsn=lsn)
        cluster.kill_node(get_query_node(cluster, 0))
        for branch in ("at-lsn", "staging"):
            try:
                retry_sql(cluster, "shop", branch, "INSERT INTO carts DEFAULT VALUES", node_index=1)
            except psycopg.InternalError as error:
                errors[branch] = f"{error.sqlstate} {error}"
    check_promise(not errors, f"INSERT fails on these branches: {errors}")


run_script(main, depends_on_timing=True)
