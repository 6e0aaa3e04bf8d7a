"""Requests succeed while four of five replicas are intact and only a minority has rebooted.

One of five log nodes (argument `controller`: controllers) is down. Two others reboot, 8 s apart, with intact disks.
--control restarts their processes without a reboot.
"""

import time

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes

RECOVERY_TIMEOUT_SECONDS = 40
ROLE = "controller" if "controller" in ARGUMENTS else "log"


def main() -> None:
    log_count, controller_count = (5, 1) if ROLE == "log" else (3, 5)
    with start_nodes(
        "--partitions", "1", "--log-replicas", str(log_count), controller_count=controller_count, log_count=log_count
    ) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        dead_node, *rebooted_nodes = cluster.list_nodes(ROLE)[:3]
        cluster.kill_node(dead_node)
        for node in rebooted_nodes:
            (cluster.kill_node if IS_CONTROL else cluster.power_off_node)(node)
            cluster.start_node(node)
            time.sleep(8)
        path = "/v1/tenants/acme/branches" if ROLE == "log" else "/v1/tenants"
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while (response := cluster.send_request("GET", path))[0] != 200 and time.monotonic() < deadline:
            time.sleep(1)
        check_promise(response[0] == 200, f"with four of five {ROLE} nodes running, GET {path} gives {response}")


run_script(main, depends_on_timing=True)
