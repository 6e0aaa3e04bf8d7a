"""Each acknowledged deletion is in the stored audit log.

A tenant token updates one branch and purges another, and the query node is killed right after its response. The argument `sigterm` sends
SIGTERM instead. With `outage`, the controllers are down, and SIGTERM follows 2 s after the response. --control kills it 2 s after the response.
"""

import signal
import time
from contextlib import suppress

from harness import ARGUMENTS, IS_CONTROL, check_promise, is_process_running, run_script, signal_node, start_cluster, wait_until

IS_OUTAGE = "outage" in ARGUMENTS and not IS_CONTROL
QUERY_NODE_COUNT = 4


def main() -> None:
    with start_cluster("--query-nodes", str(QUERY_NODE_COUNT)) as cluster:
        token = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        targets = [
            (f"branch-{index}", cluster.list_nodes("query")[index], cluster.query_urls[index]) for index in range(1, QUERY_NODE_COUNT)
        ]
        for name, _, url in targets:
            cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": name}, token=token, url=url)
        stopped_controllers = cluster.list_nodes("controller") if IS_OUTAGE else []
        for node in stopped_controllers:
            cluster.kill_node(node)
        for name, node, url in targets:
            cluster.call_api("PATCH", "/v1/tenants/acme/branches/main", {"protected": True}, token=token, url=url)
            cluster.call_api("DELETE", f"/v1/tenants/acme/branches/{name}?purge=true", token=token, url=url)
            time.sleep(2 if IS_CONTROL or IS_OUTAGE else 0)
            signal_node(node, signal.SIGTERM if IS_OUTAGE or "sigterm" in ARGUMENTS else signal.SIGKILL)
        for _, node, _ in targets:
            wait_until(lambda: not is_process_running(node["pid"]), 70, "the query node's exit")
        for node in [*stopped_controllers, *(node for _, node, _ in targets)]:
            cluster.start_node(node)

        def list_missing_names() -> list[str]:
            events = str(cluster.call_api("GET", "/v1/audit?tenant=acme")["events"])
            return [name for name, _, _ in targets if f"branches/{name}" not in events]

        time.sleep(5)
        with suppress(TimeoutError):
            wait_until(lambda: not list_missing_names(), 15, "the audit events")
        check_promise(not list_missing_names(), f"the audit log lacks the acknowledged purges of {list_missing_names()}")


run_script(main, depends_on_timing=True)
