"""Commits succeed if two of three log replicas reach each other, the query node and storage.

The links of one log node drop every packet of 3,000 bytes or more, as when its switch port lacks the jumbo frames that the hosts use.
That node leads the tenant's partition. --control drops all of its packets.
"""

import time

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes

MIN_DROPPED_BYTES = 0 if IS_CONTROL else 3000
TIMEOUT_SECONDS = 60
INSERT_SQL = "INSERT INTO item VALUES (randomblob(6000))"


def main() -> None:
    with start_nodes() as cluster:
        tenant = cluster.call_api("POST", "/v1/tenants", {"name": "shop"})
        cluster.execute_sql("shop", "main", "CREATE TABLE item (value)", INSERT_SQL, token=tenant["token"])
        leader = cluster.wait_for_preferred_leader(tenant["partition_id"])
        for node in cluster.nodes:
            if node is not leader:
                cluster.cut_link(node, leader, min_packet_bytes=MIN_DROPPED_BYTES)
        start_time, errors = time.monotonic(), []
        while time.monotonic() - start_time < TIMEOUT_SECONDS:
            result = cluster.try_sql("shop", INSERT_SQL, token=tenant["token"])
            if not isinstance(result, str):
                return print(f"a commit succeeded after {time.monotonic() - start_time:.1f} s")
            errors.append(result)
        duration = time.monotonic() - start_time
        print(f"the node still leads: {cluster.find_leader(tenant['partition_id']) is leader}; problems={cluster.get_status()['problems']}")
        check_promise(False, f"all {len(errors)} commits failed for {duration:.0f} s: {errors[-1]}")


run_script(main)
