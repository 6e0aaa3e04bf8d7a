"""A write through a healthy query node gets `outcome_unknown`, because the node has forwarded it to a home that is paused.

With --control, the paused node is no home of the tenant.
"""

import signal
import time

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, signal_node, start_cluster
from query_node_support import try_sqlite_query

# A node forwards only to a home whose load report is recent.
ATTEMPT_COUNT = 15


def main() -> None:
    with start_cluster(*SINGLE_NODES, "--query-nodes", "4") as cluster:
        tenant = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        home_url = next(url for url in cluster.query_urls if tenant["url"].startswith(f"{url}/"))
        client_url, other_url = (url for url in cluster.query_urls if url not in tenant["query_urls"])
        paused_node = cluster.list_nodes("query")[cluster.query_urls.index(other_url if IS_CONTROL else home_url)]
        options = {"url": client_url, "token": tenant["token"]}
        cluster.execute_sql("acme", "main", "CREATE TABLE items (id)", url=home_url)
        for _ in range(ATTEMPT_COUNT):
            for _ in range(20):
                cluster.execute_sql("acme", "main", "SELECT count(*) FROM items", **options)
                time.sleep(0.02)
            signal_node(paused_node, signal.SIGSTOP)
            result = try_sqlite_query(cluster, "acme", "main", "INSERT INTO items VALUES (1)", **options)
            signal_node(paused_node, signal.SIGCONT)
            check_promise("outcome_unknown" not in str(result).lower(), f"the healthy node answered {result}")


run_script(main)
