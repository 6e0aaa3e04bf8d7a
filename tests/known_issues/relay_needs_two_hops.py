"""Requests succeed if a majority of the log replicas reach each other and the query node reaches one of those.

Cut links: query node to leader, query node to follower A, and leader to follower B. A and B are a connected majority,
and the query node reaches B. The control keeps the link between the leader and B. Requires root.
"""

import time

from harness import IS_CONTROL, SqlError, check_promise, run_script
from network_cluster import start_network_cluster


def main() -> None:
    with start_network_cluster(query_count=1) as (network, client):
        token = client.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        client.execute_sql("acme", "main", "CREATE TABLE t (v)")
        leader, query_node = network.find_log_leader(client, "acme"), network.list_nodes("query")[0]
        follower_a, follower_b = (node for node in network.list_nodes("log") if node is not leader)
        links = [(query_node, leader), (query_node, follower_a)] + ([] if IS_CONTROL else [(leader, follower_b)])
        network.cut_links(links + [(destination, source) for source, destination in links])

        start_time, errors = time.monotonic(), []
        for _ in range(4):
            try:
                client.execute_sql("acme", "main", "INSERT INTO t VALUES (1)", token=token)
                print(f"a commit succeeded {time.monotonic() - start_time:.1f} s after the cut")
                return
            except SqlError as error:
                errors.append(str(error))
        check_promise(False, f"all {len(errors)} requests in {time.monotonic() - start_time:.0f} s failed: {errors[-1]}")


run_script(main, depends_on_timing=True)
