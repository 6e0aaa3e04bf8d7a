"""A commit that the network delays until 5 s after its token's revocation is refused.

Needs root. A query node's packets are dropped, and the node is paused, so that its kernel retransmits the commit.
With --control, those retransmissions are dropped too.
"""

import signal
import time
from contextlib import suppress

from access_support import create_token
from harness import IS_CONTROL, check_promise, run_script, signal_node, wait_until
from node_cluster import count_unacknowledged_bytes, start_nodes
from postgres_support import create_branch, create_tenant, open_session, run_sql

REVOCATION_SECONDS = 5.2
RETRANSMISSION_TIMEOUT_SECONDS = 15
INSERT = "INSERT INTO items SELECT sha512(id::text::bytea) FROM generate_series(1, 50) AS id"
MIN_COMMIT_BYTES = 3000


def main() -> None:
    flags = ("--log-replicas", "1", "--storage-replicas", "1")
    with start_nodes(
        *flags, controller_count=1, log_count=1, storage_count=1, query_count=2, query_flags=("--postgres-no-cgroups",)
    ) as cluster:
        owner, [log_node] = cluster.list_nodes("query")[0], cluster.list_nodes("log")
        create_tenant(cluster, "shop", 18)
        cluster.url = cluster.query_urls[1]
        token = create_token(cluster, "shop", "write")
        session = open_session(cluster, "shop", password=token["token"])
        session.execute("CREATE TABLE items (value bytea)")
        session.execute(f"BEGIN; {INSERT}")
        cluster.cut_link(owner, log_node, is_symmetric=False, min_packet_bytes=MIN_COMMIT_BYTES)
        session.pgconn.send_query(b"COMMIT")
        wait_until(lambda: count_unacknowledged_bytes(log_node) >= MIN_COMMIT_BYTES, 30, "the commit's transmission")
        signal_node(owner, signal.SIGSTOP)
        cluster.call_api("DELETE", f"/v1/tenants/shop/tokens/{token['id']}")
        time.sleep(REVOCATION_SECONDS)

        def get_head_lsn() -> int:
            return cluster.call_api("GET", "/v1/tenants/shop/branches/main")["head_lsn"]

        revoked_lsn = get_head_lsn()
        if IS_CONTROL:
            cluster.drop_open_connections(owner)
        cluster.restore_links()
        with suppress(TimeoutError):
            wait_until(lambda: get_head_lsn() != revoked_lsn, RETRANSMISSION_TIMEOUT_SECONDS, "the retransmission")
        row_counts = []
        for branch, lsn in [("before", revoked_lsn), ("after", get_head_lsn())]:
            create_branch(cluster, "shop", branch, lsn=lsn)
            row_counts += run_sql(cluster, "shop", branch, "SELECT count(*) FROM items", node_index=1)[0]
        session.close()
        check_promise(
            row_counts[0] == row_counts[1],
            f"the token had written {row_counts[0]} rows {REVOCATION_SECONDS} s after its revocation, and {row_counts[1]} later",
        )


run_script(main)
