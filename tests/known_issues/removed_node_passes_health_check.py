"""`cluster remove` makes a drained query node pass /healthz again, and name itself in new URLs.

A load balancer then returns clients to it just before the operator stops it. With --control, the node is only drained.
"""

import time

from harness import IS_CONTROL, check_promise, is_process_running, run_script
from production_cluster import enter_namespaces, start_production_cluster


def main() -> None:
    enter_namespaces()
    with start_production_cluster(query_count=5) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        node, node_url = cluster.list_nodes("query")[4], cluster.query_urls[4]
        cluster.run_command("cluster", "drain", node["address"])
        if not IS_CONTROL:
            cluster.run_command("cluster", "remove", node["address"])
        time.sleep(10)
        if is_process_running(node["pid"]):
            status, _ = cluster.send_request("GET", "/healthz", url=node_url)
            _, branch = cluster.send_request("POST", "/v1/tenants/acme/branches", {}, url=node_url)
            check_promise(status == 503, f"{node_url}/healthz gave {status}, expected 503; a new fork has url={branch.get('url')}")


run_script(main, depends_on_timing=True)
