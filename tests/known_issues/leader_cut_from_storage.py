"""One log node's partition must not stop a tenant whose log replicas and query nodes are all connected.

The log leader is partitioned from the storage nodes only. It keeps its leadership and acknowledges commits that no storage node
receives, so other query nodes cannot read them. The control partitions a follower in the same way. Requires root.
"""

import time

from harness import IS_CONTROL, SqlError, check_promise, run_script
from network_cluster import start_network_cluster


def main() -> None:
    with start_network_cluster(query_count=2) as (network, client):
        token = client.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        client.execute_sql("acme", "main", "CREATE TABLE t (v)")
        leader = network.find_log_leader(client, "acme")
        faulty_node = next(node for node in network.list_nodes("log") if (node is leader) != IS_CONTROL)
        peers = network.list_nodes("storage")
        network.cut_links([(faulty_node, peer) for peer in peers] + [(peer, faulty_node) for peer in peers])
        client.execute_sql("acme", "main", "INSERT INTO t VALUES (1)", token=token)

        start_time, errors = time.monotonic(), []
        for _ in range(6):
            try:
                rows = client.execute_sql("acme", "main", "SELECT v FROM t", token=token, url=client.query_urls[1])
                return check_promise(rows == [[1]], f"expected [[1]], got {rows}")
            except SqlError as error:
                errors.append(str(error))
        status = network.get_status()
        check_promise(
            False,
            f"all {len(errors)} reads in {time.monotonic() - start_time:.0f} s failed, with healthy={status['healthy']} and "
            f"problems={status['problems']}: {errors[-1]}",
        )


run_script(main, depends_on_timing=True)
