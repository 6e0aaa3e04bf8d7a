"""A tenant serves while both partitions of its move have a quorum, and stays after a 503.

The target's leader cannot open connections to the log nodes of the source, with which it shares no partition. Every other link works.
--control cuts the same links, and does not move the tenant.
"""

import time

from harness import IS_CONTROL, check_promise, run_script
from moves_support import create_tenant_in_partition, wait_for_disjoint_partitions
from node_cluster import start_nodes

RETRY_SECONDS = 30


def main() -> None:
    with start_nodes("--partitions", "2", log_count=6) as cluster:
        source_nodes, _ = wait_for_disjoint_partitions(cluster)
        source, target = cluster.get_status()["partitions"]
        name = create_tenant_in_partition(cluster, "moved", source["id"])["name"]
        cluster.execute_sql(name, "main", "CREATE TABLE items AS SELECT 1 AS id")
        target_leader = cluster.wait_for_preferred_leader(target["id"])
        for node in source_nodes:
            cluster.cut_link(target_leader, node, is_symmetric=False)
        time.sleep(2)
        move_response = None if IS_CONTROL else cluster.send_request("POST", f"/v1/tenants/{name}/move", {"partition_id": target["id"]})
        print("the move:", move_response)

        deadline = time.monotonic() + RETRY_SECONDS
        while (result := cluster.try_sql(name, "SELECT id FROM items")) != [[1]] and time.monotonic() < deadline:
            time.sleep(1)
        status = cluster.get_status()
        cluster.restore_links()
        time.sleep(3)
        print(
            "after the repair:",
            cluster.try_sql(name, "SELECT id FROM items"),
            "partition_id:",
            cluster.call_api("GET", f"/v1/tenants/{name}")["partition_id"],
        )
        check_promise(
            result == [[1]],
            f"reads failed for {RETRY_SECONDS} s with {result!r}, while the cluster reported healthy={status['healthy']} and problems={status['problems']}",
        )


run_script(main)
