"""A SQLite commit that the network delays until 5 s after the retirement of its token's signing key is refused.

Needs root. A query node's packets are dropped, and the node is paused, so that its kernel retransmits the commit.
With --control, those retransmissions are dropped too.
"""

import signal
import threading
import time

from harness import IS_CONTROL, check_promise, run_script, signal_node, wait_until
from node_cluster import count_unacknowledged_bytes, start_nodes

REVOCATION_SECONDS = 5.2
RETRANSMISSION_TIMEOUT_SECONDS = 60
APPLICATION_SECONDS = 2
MIN_COMMIT_BYTES = 3000


def main() -> None:
    flags = ("--log-replicas", "1", "--storage-replicas", "1")
    with start_nodes(*flags, controller_count=1, log_count=1, storage_count=1, query_count=2) as cluster:
        writer, [log_node] = cluster.list_nodes("query")[0], cluster.list_nodes("log")
        options = {"token": cluster.call_api("POST", "/v1/tenants", {"name": "acme"})["token"], "url": cluster.query_urls[0]}
        cluster.url = cluster.query_urls[1]
        [key_id] = [key["id"] for key in cluster.call_api("GET", "/v1/keys")["keys"] if key["kind"] == "signing"]
        cluster.call_api("POST", "/v1/keys", {"kind": "signing"})
        cluster.execute_sql("acme", "main", "CREATE TABLE items (value)", **options)
        cluster.cut_link(writer, log_node, is_symmetric=False, min_packet_bytes=MIN_COMMIT_BYTES)
        arguments = ("acme", f"INSERT INTO items VALUES (randomblob({2 * MIN_COMMIT_BYTES}))")
        threading.Thread(target=cluster.try_sql, args=arguments, kwargs=options, daemon=True).start()
        wait_until(lambda: count_unacknowledged_bytes(log_node) >= MIN_COMMIT_BYTES, 30, "the commit's transmission")
        signal_node(writer, signal.SIGSTOP)
        cluster.call_api("DELETE", f"/v1/keys/{key_id}")
        time.sleep(REVOCATION_SECONDS)
        if IS_CONTROL:
            cluster.drop_open_connections(writer)
        cluster.restore_links()
        if not IS_CONTROL:
            wait_until(
                lambda: count_unacknowledged_bytes(log_node) < MIN_COMMIT_BYTES, RETRANSMISSION_TIMEOUT_SECONDS, "the retransmission"
            )
        time.sleep(APPLICATION_SECONDS)
        [[row_count]] = cluster.execute_sql("acme", "main", "SELECT count(*) FROM items")
        check_promise(row_count == 0, f"a token wrote {row_count} rows {REVOCATION_SECONDS} s after the retirement of its key {key_id}")


run_script(main)
