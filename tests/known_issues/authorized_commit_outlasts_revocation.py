"""A PostgreSQL commit that was authorized before its owner paused is applied over 5 s after its token's revocation.

The commit waits behind another one, which a short pause of the log delays. A fork shows that it was not stored 6 s after
the revocation. With --control, the owner does not pause.
"""

import signal
import time

from harness import IS_CONTROL, check_promise, run_script, signal_node, start_cluster
from postgres_support import create_branch, create_tenant, get_query_node, open_session, retry_sql

REVOCATION_DELAY_SECONDS = 6
COUNT_ROWS = "SELECT count(*) FROM items WHERE id = 2"


def main() -> None:
    with start_cluster("--query-nodes", "2", "--log-nodes", "1") as cluster:
        create_tenant(cluster, "shop", 18)
        token = cluster.call_api("POST", "/v1/tenants/shop/tokens", {"access": "write"})
        admin_session, session = open_session(cluster, "shop"), open_session(cluster, "shop", password=token["token"])
        admin_session.execute("CREATE TABLE items AS SELECT 0 AS id")
        admin_session.execute("BEGIN; INSERT INTO items VALUES (1)")
        session.execute("BEGIN; INSERT INTO items VALUES (2)")
        owner, (log_node,) = get_query_node(cluster, 0), cluster.list_nodes("log")
        cluster.url = cluster.query_urls[1]

        signal_node(log_node, signal.SIGSTOP)
        for connection in (admin_session, session):
            connection.pgconn.send_query(b"COMMIT")
            time.sleep(0.2)
        if not IS_CONTROL:
            signal_node(owner, signal.SIGSTOP)
        signal_node(log_node, signal.SIGCONT)
        cluster.call_api("DELETE", f"/v1/tenants/shop/tokens/{token['id']}")
        time.sleep(REVOCATION_DELAY_SECONDS)
        create_branch(cluster, "shop", "revoked")
        signal_node(owner, signal.SIGCONT)

        # The lock waits for the end of both transactions.
        [(final_count,)] = retry_sql(cluster, "shop", "main", "BEGIN", "LOCK items", COUNT_ROWS)
        [(expected_count,)] = retry_sql(cluster, "shop", "revoked", COUNT_ROWS)
        admin_session.close()
        session.close()
        check_promise(
            final_count == expected_count,
            f"the token had written {expected_count} rows {REVOCATION_DELAY_SECONDS} s after its revocation, and {final_count} later",
        )


run_script(main, depends_on_timing=True)
