"""A PostgreSQL commit that an outage of the log holds is applied after its token's expiry.

With --control, the commit begins after the expiry.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, open_session, retry_sql

TTL_SECONDS = 4
# The token's check can fall due between the log's failure and the commit.
ATTEMPT_COUNT = 4


def main() -> None:
    with ThreadPoolExecutor(1) as executor, start_cluster(*SINGLE_NODES) as cluster:
        [log_node] = cluster.list_nodes("log")
        create_tenant(cluster, "shop", 18)
        with open_session(cluster, "shop") as admin_session:
            admin_session.execute("CREATE TABLE items (id integer)")
        for _ in range(ATTEMPT_COUNT):
            token = cluster.call_api("POST", "/v1/tenants/shop/tokens", {"access": "write", "ttl_seconds": TTL_SECONDS})["token"]
            session = open_session(cluster, "shop", password=token)
            session.execute("INSERT INTO items VALUES (1)")
            session.execute("BEGIN; INSERT INTO items VALUES (2)")
            cluster.kill_node(log_node)
            time.sleep(TTL_SECONDS + 2 if IS_CONTROL else 0)
            commit = executor.submit(session.execute, "COMMIT")
            time.sleep(0 if IS_CONTROL else TTL_SECONDS + 2)
            cluster.start_node(log_node)
            error = commit.exception(timeout=90)
            session.close()
            # The lock waits for the end of the transaction.
            rows = retry_sql(cluster, "shop", "main", "BEGIN", "LOCK items", "SELECT id FROM items WHERE id = 2")
            check_promise(not rows, f"rows={rows} reached the log 2 s after their token's expiry; COMMIT got error={error!r}")


run_script(main)
