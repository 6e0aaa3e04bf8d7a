"""A fault of one log node deposes no PostgreSQL owner, and empties no unlogged table.

For 25 s, the links of the log leader drop every packet of 3,000 bytes or more. Meanwhile the owner has a commit to send,
and clients log in through a second query node. --control drops all of the leader's packets.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import psycopg
from harness import IS_CONTROL, check_promise, run_script
from node_cluster import NodeCluster, start_nodes

MIN_DROPPED_BYTES = 0 if IS_CONTROL else 3000
LOGIN_COUNT = 12
LOGIN_INTERVAL_SECONDS = 2


def open_session(cluster: NodeCluster, token: str, node_index: int) -> psycopg.Connection:
    port = urlsplit(cluster.query_urls[node_index]).port
    return psycopg.connect(
        host="127.0.0.1", port=port, user="shop~main", password=token, dbname="postgres", connect_timeout=40, autocommit=True
    )


def main() -> None:
    with start_nodes(query_count=2, query_flags=("--postgres-no-cgroups",)) as cluster:
        tenant = cluster.call_api("POST", "/v1/tenants", {"name": "shop", "engine": "postgres"}, timeout=120)
        leader = cluster.wait_for_preferred_leader(tenant["partition_id"])
        owner_session = open_session(cluster, tenant["token"], 0)
        owner_session.execute("CREATE UNLOGGED TABLE cache AS SELECT 1 AS value; CREATE TABLE item (value text)")
        for node in cluster.nodes:
            if node is not leader:
                cluster.cut_link(node, leader, min_packet_bytes=MIN_DROPPED_BYTES)
        with ThreadPoolExecutor(LOGIN_COUNT + 1) as executor:
            insert = executor.submit(owner_session.execute, "INSERT INTO item SELECT md5(n::text) FROM generate_series(1, 200) n")
            time.sleep(1)
            for _ in range(LOGIN_COUNT):
                executor.submit(lambda: open_session(cluster, tenant["token"], 1).close())
                time.sleep(LOGIN_INTERVAL_SECONDS)
            cluster.restore_links()
        with open_session(cluster, tenant["token"], 1) as session:
            rows = session.execute("TABLE cache").fetchall()
        check_promise(
            rows == [(1,)],
            f"the unlogged table has rows={rows}, although no query node failed; the owner's session got {insert.exception()!r}",
        )


run_script(main)
