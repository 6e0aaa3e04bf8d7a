"""`--safe-to-stop` approves the stop of a log node while the disk of its idle peer has stalled.

Needs root. With --control, a commit gives that peer something to write first.
"""

import time

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import run_program, start_nodes

# A replica is unhealthy once one write has taken 5 s.
STALL_SECONDS = 6
# A background entry can reveal the stall.
ATTEMPT_COUNT = 4


def main() -> None:
    with start_nodes(
        "--partitions", "1", "--storage-replicas", "1", controller_count=1, storage_count=1, disk_mib={"log": 1024}
    ) as cluster:
        tenant = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        leader = cluster.wait_for_preferred_leader(tenant["partition_id"])
        stalled_node, other_node = (node for node in cluster.list_nodes("log") if node is not leader)
        for _ in range(ATTEMPT_COUNT):
            time.sleep(1)
            run_program("fsfreeze", "--freeze", stalled_node["volume"])
            if IS_CONTROL:
                cluster.execute_sql("acme", "main", "CREATE TABLE items (id)", "DROP TABLE items")
            time.sleep(STALL_SECONDS)
            result = cluster.run_command("cluster", "status", "--safe-to-stop", other_node["address"], check=False)
            run_program("fsfreeze", "--unfreeze", stalled_node["volume"])
            check_promise(
                result.returncode != 0,
                f"the stop of {other_node['id']} was approved {STALL_SECONDS} s after the disk of {stalled_node['id']} had stalled",
            )


run_script(main)
