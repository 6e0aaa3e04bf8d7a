"""One storage node's outage does not stop writes.

Four storage nodes' disks are 80% full. One is down for longer than the replacement timeout. Needs root.
--control sets a replacement timeout that the outage does not reach.
"""

import shutil
import time

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import NodeCluster, start_nodes
from storage_support import create_insert_statement

DISK_MIB = 300
STORAGE_FLAGS = ("--memory-budget", "256MiB", "--flush-age-ms", "500")


def list_used_percents(cluster: NodeCluster) -> list[int]:
    usages = [shutil.disk_usage(node["volume"]) for node in cluster.list_nodes("storage")]
    return [100 * usage.used // (usage.used + usage.free) for usage in usages]


def list_commit_errors(cluster: NodeCluster, tenants: list[str], description: str) -> list[str]:
    errors = [result for result in cluster.read_tenants(tenants, "INSERT INTO t VALUES (1)").values() if isinstance(result, str)]
    print(f"{description}: disks at {list_used_percents(cluster)}%, {len(errors)} of {len(tenants)} commits failed {errors[:1]}")
    return errors


def main() -> None:
    with start_nodes(
        "--replacement-timeout-seconds",
        "600" if IS_CONTROL else "5",
        storage_count=4,
        storage_flags=STORAGE_FLAGS,
        disk_mib={"storage": DISK_MIB},
    ) as cluster:
        tenants: list[str] = []
        while sum(list_used_percents(cluster)) < 4 * 78:
            tenants.append(f"tenant-{len(tenants)}")
            cluster.call_api("POST", "/v1/tenants", {"name": tenants[-1]})
            cluster.execute_sql(tenants[-1], "main", "CREATE TABLE t(v)", create_insert_statement(15, 100_000))
            time.sleep(0.2)
        time.sleep(3)
        if list_commit_errors(cluster, tenants[:16], "before the outage"):
            raise RuntimeError("commits fail before the outage")
        node = cluster.list_nodes("storage")[0]
        cluster.kill_node(node)
        time.sleep(30)
        errors = list_commit_errors(cluster, tenants[:16], "during the outage")
        check_promise(not any("storage_full" in error for error in errors), f"commits failed during one node's outage: {errors[:1]}")


run_script(main, depends_on_timing=True)
