"""A killed forwarding node's session keeps its locks for up to 8 s if its client was not reading a result.

With --control, the session has no unread result.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, get_query_node, open_session


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster:
        create_tenant(cluster, "shop", 18)
        owner_session = open_session(cluster, "shop")
        owner_session.execute("CREATE TABLE item AS SELECT 1 AS id")
        forwarded_session = open_session(cluster, "shop", node_index=1)
        forwarded_session.execute("BEGIN; UPDATE item SET id = 2")
        if not IS_CONTROL:
            forwarded_session.pgconn.send_query(b"SELECT repeat('x', 10000) FROM generate_series(1, 10000)")
        time.sleep(2.5)
        cluster.kill_node(get_query_node(cluster, 1))
        start_time = time.monotonic()
        owner_session.execute("UPDATE item SET id = 3")
        wait_seconds = time.monotonic() - start_time
        check_promise(wait_seconds <= 3, f"another writer had wait_seconds={wait_seconds:.1f}, expected at most 3")


run_script(main, depends_on_timing=True)
