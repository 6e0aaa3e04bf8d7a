"""A query node with an empty data directory records no request of an admin token that was revoked before. --control omits the restart."""

import shutil

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import SINGLE_NODES


def main() -> None:
    with start_cluster(*SINGLE_NODES, "--query-nodes", "1") as cluster:
        operator = cluster.call_api("POST", "/v1/admin-tokens", {"name": "operator", "role": "metrics"})
        cluster.call_api("DELETE", f"/v1/admin-tokens/{operator['id']}")
        if not IS_CONTROL:
            [node] = cluster.list_nodes("query")
            cluster.kill_node(node)
            shutil.rmtree(node["data_dir"])
            cluster.start_node(node)
            cluster.run_command("cluster", "status", "--wait", "--timeout", "90s")
        assert cluster.send_request("DELETE", "/v1/tenants/acme", token=operator["token"])[0] == 401
        actors = [event["actor"] for event in cluster.call_api("GET", "/v1/audit")["events"]]
        check_promise("admin:operator" in actors, f"the revoked token's request has no event: {actors=}")


run_script(main)
