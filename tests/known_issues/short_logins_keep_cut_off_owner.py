"""Logins with connect_timeout=8 never replace a PostgreSQL branch's owner that cannot reach the log, or storage.

With --control, they have connect_timeout=60.
"""

import time
from contextlib import closing, suppress

import psycopg
from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes
from postgres_support import create_tenant, open_session, run_sql

CREATE_TABLE = "CREATE TABLE items AS SELECT id, repeat('x', 500) FROM generate_series(1, 20000) id"
COUNT_ROWS = "SELECT count(*) FROM items"


def can_take_over(unreachable_role: str) -> bool:
    with start_nodes(controller_count=1, query_count=2, query_flags=("--postgres-no-cgroups", "--page-cache", "2MiB")) as cluster:
        create_tenant(cluster, "shop", 18)
        # Creating an unlogged sequence waits for a persist, so no recovery caches the table.
        run_sql(cluster, "shop", "main", CREATE_TABLE, "VACUUM ANALYZE", "CHECKPOINT", "CREATE UNLOGGED SEQUENCE barrier")
        cluster.restart_query_nodes()
        with closing(open_session(cluster, "shop")) as session:
            for node in cluster.list_nodes(unreachable_role):
                cluster.cut_link(cluster.list_nodes("query")[0], node)
            if unreachable_role == "storage":
                session.pgconn.send_query(COUNT_ROWS.encode())
                time.sleep(20)
            rows, deadline = [], time.monotonic() + 20
            while not rows and time.monotonic() < deadline:
                with suppress(psycopg.errors.ConnectionTimeout):
                    rows = run_sql(cluster, "shop", "main", COUNT_ROWS, node_index=1, connect_timeout=60 if IS_CONTROL else 8)
        cluster.restore_links()
        return bool(rows)


def main() -> None:
    failed_roles = [role for role in ["log", "storage"] if not can_take_over(role)]
    check_promise(not failed_roles, f"no login through the other query node succeeded within 20 s: {failed_roles=}")


run_script(main, depends_on_timing=True)
