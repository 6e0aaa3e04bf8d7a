"""A partition survives the loss of one failure domain while a log node is drained.

A log node is replaced by a successor in the same failure domain, and that domain fails during the drain.
--control lets the drain finish first.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import NodeCluster, start_nodes

TENANTS = [f"tenant-{index}" for index in range(12)]


def count_voter_changes(cluster: NodeCluster) -> int:
    return sum(len(re.findall("ReplaceAllVoters", node["log_file"].read_text())) for node in cluster.list_nodes("log"))


def main() -> None:
    with start_nodes("--partitions", str(len(TENANTS)), "--replacement-timeout-seconds", "5") as cluster:
        for tenant in TENANTS:
            cluster.call_api("POST", "/v1/tenants", {"name": tenant})
            cluster.execute_sql(tenant, "main", "CREATE TABLE t (v)")
        old_node = cluster.list_nodes("log")[0]
        successor = cluster.add_node("log", domain=old_node["id"])
        time.sleep(3)
        cluster.wait_until_balanced()

        change_count = count_voter_changes(cluster)
        cluster.run_command("cluster", "drain", old_node["address"], *([] if IS_CONTROL else ["--no-wait"]))
        wait_until(lambda: count_voter_changes(cluster) > change_count, 30, "the first change of voters")
        time.sleep(0.05)
        for node in old_node, successor:
            cluster.kill_node(node)
        time.sleep(20)

        with ThreadPoolExecutor(len(TENANTS)) as pool:
            errors = [result for result in pool.map(lambda tenant: cluster.try_sql(tenant, "INSERT INTO t VALUES (1)"), TENANTS) if result]
        check_promise(
            not errors, f"{len(errors)} of {len(TENANTS)} partitions are unavailable although two of three domains run: {errors[:1]}"
        )


run_script(main, depends_on_timing=True)
