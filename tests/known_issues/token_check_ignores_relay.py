"""Without controllers, requests succeed if the query node reaches one member of a connected log majority.

The query node is partitioned from the controllers and from both log followers. It reaches the log leader and every storage node, but
refuses every token once its key lease has ended. The control keeps the link to one follower. Requires root.
"""

import time

from harness import IS_CONTROL, SqlError, check_promise, run_script
from network_cluster import start_network_cluster


def main() -> None:
    with start_network_cluster(query_count=1) as (network, client):
        token = client.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        client.execute_sql("acme", "main", "CREATE TABLE t (v)", token=token)
        leader, query_node = network.find_log_leader(client, "acme"), network.list_nodes("query")[0]
        followers = [node for node in network.list_nodes("log") if node is not leader]
        peers = network.list_nodes("controller") + followers[: 1 if IS_CONTROL else 2]
        network.cut_links([(query_node, peer) for peer in peers] + [(peer, query_node) for peer in peers])
        client.execute_sql("acme", "main", "INSERT INTO t VALUES (1)", token=token)
        time.sleep(6)

        errors = []
        for _ in range(3):
            try:
                client.execute_sql("acme", "main", "INSERT INTO t VALUES (2)", token=token)
            except SqlError as error:
                errors.append(str(error))
        check_promise(not errors, f"{len(errors)} of 3 commits failed: {errors[-1:]}")


run_script(main, depends_on_timing=True)
