"""Logins with connect_timeout=4 never replace a PostgreSQL branch's owner that cannot reach the log.

With --control, they have connect_timeout=60.
"""

import time
from contextlib import suppress

import psycopg
from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes
from postgres_support import create_tenant, open_session, run_sql


def main() -> None:
    with start_nodes(controller_count=1, query_count=2, query_flags=("--postgres-no-cgroups",)) as cluster:
        create_tenant(cluster, "shop", 18)
        with open_session(cluster, "shop"):
            for node in cluster.list_nodes("log"):
                cluster.cut_link(cluster.list_nodes("query")[0], node)
            rows, deadline = [], time.monotonic() + 25
            while not rows and time.monotonic() < deadline:
                with suppress(psycopg.errors.ConnectionTimeout):
                    rows = run_sql(cluster, "shop", "main", "SELECT 1", node_index=1, connect_timeout=60 if IS_CONTROL else 4)
        check_promise(bool(rows), "no login through the other query node succeeded within 25 s")


run_script(main, depends_on_timing=True)
