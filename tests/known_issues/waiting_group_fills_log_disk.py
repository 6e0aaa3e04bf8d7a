"""Writes succeed while a majority of the tenant's log replicas run.

One of five log nodes is down and another reboots, so one partition waits. A second node stops. A tenant of another partition, which keeps its
quorum and shares the rebooted node, writes 700 MB. Each log disk has 512 MiB. --control restarts the process instead of rebooting.
"""

import shutil
import time

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes

COMMIT_COUNT = 350
COMMIT_BYTES = 2_000_000
# Fewer errors can result from an election.
ERROR_LIMIT = 3


def main() -> None:
    with start_nodes(log_count=5, disk_mib={"log": 512}, storage_flags=("--flush-age-ms", "500", "--sweep-interval-ms", "2000")) as cluster:
        tenants = {}
        for index in range(30):
            tenant = cluster.call_api("POST", "/v1/tenants", {"name": f"tenant-{index}", "retention_seconds": 1})
            tenants[int(tenant["id"]) >> 32] = tenant["name"]
        status = cluster.get_status()
        nodes = {entry["id"]: node for entry in status["nodes"] for node in cluster.nodes if node["address"] == entry["address"]}
        replicas = {partition["id"]: partition["replicas"] for partition in status["partitions"] if partition["id"] in tenants}
        stalled_id, working_id = next(
            (first_id, second_id)
            for first_id, first in replicas.items()
            for second_id, second in replicas.items()
            if first[0] in second and len(set(first) & set(second)) == 2
        )
        shared_id, *follower_ids = replicas[stalled_id]
        for partition_id in stalled_id, working_id:
            cluster.execute_sql(tenants[partition_id], "main", "CREATE TABLE t AS SELECT 0 v")
        first_follower_id, second_follower_id = sorted(follower_ids, key=lambda node_id: node_id in replicas[working_id])
        cluster.kill_node(nodes[first_follower_id])
        (cluster.kill_node if IS_CONTROL else cluster.power_off_node)(nodes[shared_id])
        cluster.start_node(nodes[shared_id])
        time.sleep(8)
        cluster.kill_node(nodes[second_follower_id])
        wait_until(lambda: cluster.try_sql(tenants[working_id], "UPDATE t SET v = 1") == [], 30, "a commit in the partition with a quorum")

        errors = []
        for index in range(COMMIT_COUNT):
            if (result := cluster.try_sql(tenants[working_id], f"UPDATE t SET v = randomblob({COMMIT_BYTES})")) != []:
                errors.append(result)
                if len(errors) == ERROR_LIMIT:
                    break
                time.sleep(3)
            time.sleep(0.1)
        used_mib = shutil.disk_usage(nodes[shared_id]["volume"]).used >> 20
        print(f"the shared node uses {used_mib} MiB after {index + 1} commits")
        print(f"a read returns {cluster.try_sql(tenants[working_id], 'SELECT count(*) FROM t')}")
        check_promise(len(errors) < ERROR_LIMIT, f"a tenant whose partition has a quorum cannot write: {errors}")


run_script(main, depends_on_timing=True)
