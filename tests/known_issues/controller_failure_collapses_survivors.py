"""Two of three controllers keep serving after the third has failed.

The idle cluster has 196 nodes. Each controller is limited to twice the CPU time that the leader uses, and the leader is killed.
The control has the same limit and kills no controller. Needs about 4 GB of memory.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from stress_support import count_descriptors, get_cpu_seconds, limit_cpu

HEADROOM_FACTOR = 2
MEASUREMENT_SECONDS = 10
FAILOVER_SECONDS = 15
CHECK_SECONDS = 40


def main() -> None:
    with start_cluster("--storage-nodes", "150", "--query-nodes", "40", "--memory-budget", "256MiB") as cluster:
        controllers = cluster.list_nodes("controller")
        cluster.call_api("POST", "/v1/tenants", {"name": "first"})
        time.sleep(15)
        initial_seconds = [get_cpu_seconds(node["pid"]) for node in controllers]
        time.sleep(MEASUREMENT_SECONDS)
        core_fractions = [
            (get_cpu_seconds(node["pid"]) - seconds) / MEASUREMENT_SECONDS
            for node, seconds in zip(controllers, initial_seconds, strict=False)
        ]
        leader = controllers[core_fractions.index(max(core_fractions))]
        print(f"the leader uses {max(core_fractions):.3f} cores and {count_descriptors(leader['pid'])} descriptors")

        with limit_cpu([node["pid"] for node in controllers], HEADROOM_FACTOR * max(core_fractions)):
            time.sleep(3)
            cluster.call_api("POST", "/v1/tenants", {"name": "second"})
            if not IS_CONTROL:
                cluster.kill_node(leader)
            time.sleep(FAILOVER_SECONDS)
            deadline, responses = time.monotonic() + CHECK_SECONDS, []
            while time.monotonic() < deadline:
                responses.append(cluster.send_request("POST", "/v1/tenants", {"name": f"tenant-{len(responses)}"}))
                time.sleep(1)
            print("descriptors of the other controllers:", [count_descriptors(node["pid"]) for node in controllers if node is not leader])
        errors = [body for status, body in responses if status >= 300]
        check_promise(
            not errors,
            f"from {FAILOVER_SECONDS} s after the kill, {len(errors)} of {len(responses)} tenant creations failed: {errors[-1:]}",
        )


run_script(main, depends_on_timing=True)
