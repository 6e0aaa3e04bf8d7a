"""A token is revoked while a network outage holds its PostgreSQL commit. The instance is killed, which empties its unlogged tables.

Needs root. With --control, the token is not revoked.
"""

import time

from access_support import create_token
from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes
from postgres_support import create_tenant, open_session, retry_sql, run_sql

# A commit is sent only within 4.5 s of its token's check.
OUTAGE_SECONDS = 7
ATTEMPT_COUNT = 3


def main() -> None:
    flags = ("--log-replicas", "1", "--storage-replicas", "1")
    with start_nodes(
        *flags, controller_count=1, log_count=1, storage_count=1, query_count=2, query_flags=("--postgres-no-cgroups",)
    ) as cluster:
        owner = cluster.list_nodes("query")[0]
        create_tenant(cluster, "shop", 18)
        run_sql(cluster, "shop", "main", "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id", "CREATE TABLE items (id integer)")
        for _ in range(ATTEMPT_COUNT):
            token = create_token(cluster, "shop", "write")
            session = open_session(cluster, "shop", password=token["token"])
            session.execute("INSERT INTO items VALUES (1)")
            session.execute("BEGIN; INSERT INTO items VALUES (2)")
            for node in cluster.nodes:
                if node is not owner:
                    cluster.cut_link(owner, node)
            session.pgconn.send_query(b"COMMIT")
            if not IS_CONTROL:
                cluster.call_api("DELETE", f"/v1/tenants/shop/tokens/{token['id']}", url=cluster.query_urls[1])
            time.sleep(OUTAGE_SECONDS)
            cluster.restore_links()
            # The lock waits for the end of the transaction.
            rows = retry_sql(cluster, "shop", "main", "BEGIN", "LOCK items", "TABLE carts")
            session.close()
            check_promise(rows == [(1,)], f"the unlogged table has rows={rows}, although its owner kept running")


run_script(main)
