"""After a move has failed with 503, the tenant has stayed.

Two of three log nodes are paused until the move has returned. --control resumes them before the move.
"""

import signal
import time

from harness import IS_CONTROL, check_promise, run_script, signal_node
from node_cluster import start_nodes

SETTLING_SECONDS = 5


def main() -> None:
    with start_nodes() as cluster:
        source_id = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})["partition_id"]
        paused_nodes = cluster.list_nodes("log")[:2]

        def signal_nodes(signal_number: int) -> None:
            for node in paused_nodes:
                signal_node(node, signal_number)

        signal_nodes(signal.SIGSTOP)
        time.sleep(1)
        if IS_CONTROL:
            signal_nodes(signal.SIGCONT)
            cluster.wait_until_balanced()
        status, response = cluster.send_request("POST", "/v1/tenants/acme/move", {}, headers={"Idempotency-Key": "first"})
        signal_nodes(signal.SIGCONT)
        cluster.wait_until_balanced()
        time.sleep(SETTLING_SECONDS)
        partition_id = cluster.call_api("GET", "/v1/tenants/acme")["partition_id"]
        check_promise(
            status != 503 or partition_id == source_id,
            f"the move returned 503 {response}, and the tenant then moved from partition {source_id} to partition {partition_id}",
        )


run_script(main)
