"""A branch never starts again if its WAL has a record above half of the instance's memory limit.

A transaction calls pg_logical_emit_message() with 70 MB under a limit of 128 MiB, and commits. The branch is forked at
pagefork_lsn(), and its owner is killed. With --control, the message has 7 MB.
"""

import psycopg
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_branch, create_tenant, get_query_node, retry_sql, run_sql

MESSAGE_BYTES = 7_000_000 if IS_CONTROL else 70_000_000


def main() -> None:
    outcomes = {}
    with start_cluster("--query-nodes", "2", "--postgres-memory-limit", "128MiB") as cluster:
        create_tenant(cluster, "shop", 18)
        run_sql(cluster, "shop", "main", "CREATE TABLE orders (id int)")
        statement = f"INSERT INTO orders SELECT 1 FROM pg_logical_emit_message(true, 'outbox', repeat('a', (SELECT {MESSAGE_BYTES})))"
        try:
            [(lsn,)] = run_sql(cluster, "shop", "main", statement, "SELECT pagefork_lsn()")
        except psycopg.Error as error:
            if error.sqlstate in (None, "08006", "57P01"):
                raise
            return print(f"the statement was refused: {error}")
        create_branch(cluster, "shop", "at-lsn", lsn=lsn)
        cluster.kill_node(get_query_node(cluster, 0))
        for branch in ("at-lsn", "main"):
            try:
                outcomes[branch] = retry_sql(cluster, "shop", branch, "SELECT id FROM orders", node_index=1, timeout_seconds=10)
            except psycopg.OperationalError as error:
                outcomes[branch] = str(error).partition("FATAL:")[2][:120]
    check_promise(all(outcome == [(1,)] for outcome in outcomes.values()), f"expected [(1,)] on each branch, got {outcomes}")


run_script(main, depends_on_timing=True)
