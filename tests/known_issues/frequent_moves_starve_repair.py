"""A storage node that starts on an empty directory copies its data, also while its tenants move.

Each idle tenant moves to the next partition every MOVE_INTERVAL_SECONDS. --control does not move them.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event
from typing import Any

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes

TENANT_COUNT = 12
MOVE_INTERVAL_SECONDS = 0.1
# The leaders check every replica every 30 s.
REPAIR_TIMEOUT_SECONDS = 70
# One status can omit a moving tenant.
REQUIRED_STATUS_COUNT = 10


def main() -> None:
    with start_nodes(storage_flags=("--flush-age-ms", "200")) as cluster:
        tenants = [cluster.call_api("POST", "/v1/tenants", {"name": f"tenant-{index}"}) for index in range(TENANT_COUNT)]
        for tenant in tenants:
            cluster.execute_sql(tenant["name"], "main", "CREATE TABLE items AS SELECT randomblob(100000) AS content")
        # The log trims its backlog after the flush and the next reports of the storage nodes.
        time.sleep(3)
        stop_event = Event()

        def repeat_moves(tenant: dict[str, Any]) -> None:
            partition_id = tenant["partition_id"]
            while not IS_CONTROL and not stop_event.wait(MOVE_INTERVAL_SECONDS):
                partition_id = partition_id % 3 + 1
                cluster.call_api("POST", f"/v1/tenants/{tenant['name']}/move", {"partition_id": partition_id})

        with ThreadPoolExecutor(TENANT_COUNT) as pool:
            movers = [pool.submit(repeat_moves, tenant) for tenant in tenants]
            try:
                node = cluster.list_nodes("storage")[0]
                cluster.erase_node(node)
                cluster.start_node(node)
                start_time, healthy_count, problems = time.monotonic(), 0, []
                while healthy_count < REQUIRED_STATUS_COUNT and time.monotonic() < start_time + REPAIR_TIMEOUT_SECONDS:
                    time.sleep(0.2)
                    status = cluster.get_status()
                    healthy_count = healthy_count + 1 if status["healthy"] else 0
                    problems = status["problems"] or problems
            finally:
                stop_event.set()
        for mover in movers:
            mover.result()
        print(f"elapsed_seconds={time.monotonic() - start_time:.1f}")
        check_promise(
            healthy_count == REQUIRED_STATUS_COUNT,
            f"{REPAIR_TIMEOUT_SECONDS} s after the node's start, the cluster still has problems={problems}",
        )


run_script(main)
