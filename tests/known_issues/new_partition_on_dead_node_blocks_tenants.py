"""A dead log node can be replaced, and tenants can be created meanwhile.

A long-standing log node dies, and its successor joins 1 s later, before the controller has noticed the failure. The
successor's new partition lists the dead node. --control starts the successor after 8 s.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes

EXISTING_TENANT_COUNT = 60
NEW_TENANT_COUNT = 3


def main() -> None:
    with start_nodes("--replacement-timeout-seconds", "10") as cluster:
        for index in range(EXISTING_TENANT_COUNT):
            cluster.call_api("POST", "/v1/tenants", {"name": f"existing-{index}"})
        # The new partition takes two of the three existing nodes, those with the lowest IDs.
        dead_address = next(node["address"] for node in cluster.get_status()["nodes"] if node["role"] == "log")
        cluster.kill_node(next(node for node in cluster.nodes if node["address"] == dead_address))
        time.sleep(8 if IS_CONTROL else 1)
        successor = cluster.add_node("log")
        wait_until(lambda: "serving" in successor["log_file"].read_text(), 30, "the successor's join")
        cluster.send_request("POST", "/v1/tenants", {"name": "during-detection"})

        drain = cluster.run_command("cluster", "drain", dead_address, "--timeout", "30s", check=False)
        responses = [cluster.send_request("POST", "/v1/tenants", {"name": f"new-{index}"}) for index in range(NEW_TENANT_COUNT)]
        errors = [body["code"] for status, body in responses if status != 201]
        check_promise(
            not errors and not drain.returncode,
            f"{len(errors)} of {NEW_TENANT_COUNT} later tenant creations failed: {errors}; drain: {drain.stderr.strip()!r}; "
            f"problems: {cluster.get_status()['problems']}",
        )


run_script(main, depends_on_timing=True)
