"""Logins through a query node that reaches the log and storage succeed during a one-way partition.

The owner of a PostgreSQL branch accepts no connection from any other node, but can open connections. It has one idle session.
--control cuts both directions.
"""

import time
from urllib.parse import urlsplit

import psycopg
from harness import IS_CONTROL, check_promise, run_script
from node_cluster import NodeCluster, start_nodes

TIMEOUT_SECONDS = 75


def open_session(cluster: NodeCluster, token: str, node_index: int) -> psycopg.Connection:
    port = urlsplit(cluster.query_urls[node_index]).port
    return psycopg.connect(
        host="127.0.0.1", port=port, user="shop~main", password=token, dbname="postgres", connect_timeout=60, autocommit=True
    )


def main() -> None:
    with start_nodes(query_count=2, query_flags=("--postgres-no-cgroups",)) as cluster:
        token = cluster.call_api("POST", "/v1/tenants", {"name": "shop", "engine": "postgres"}, timeout=120)["token"]
        owner = cluster.list_nodes("query")[0]
        with open_session(cluster, token, 0) as idle_session:
            idle_session.execute("CREATE TABLE item AS SELECT 1 AS value")
            for node in cluster.nodes:
                if node is not owner:
                    cluster.cut_link(node, owner, is_symmetric=IS_CONTROL)
            start_time, errors = time.monotonic(), []
            while time.monotonic() - start_time < TIMEOUT_SECONDS:
                try:
                    with open_session(cluster, token, 1) as session:
                        check_promise(session.execute("TABLE item").fetchall() == [(1,)], "the committed row is lost")
                    return print(f"a login succeeded after {time.monotonic() - start_time:.1f} s")
                except psycopg.OperationalError as error:
                    errors.append(str(error))
            status = cluster.call_api("GET", "/v1/cluster", url=cluster.query_urls[1])
            print(f"healthy={status['healthy']}, problems={status['problems']}")
            check_promise(
                False,
                f"all {len(errors)} logins through the other query node failed for {time.monotonic() - start_time:.0f} s: {errors[-1]}",
            )


run_script(main)
