"""A node's removal and a key's retirement ignore `Idempotency-Key`, so a delayed copy of a refused request applies.

With --control, the cause of each refusal remains.
"""

from harness import IS_CONTROL, Node, check_promise, run_script, start_cluster, wait_until


def main() -> None:
    with start_cluster("--storage-nodes", "4") as cluster:
        (key_id,) = [key["id"] for key in cluster.call_api("GET", "/v1/keys")["keys"] if key["kind"] == "signing"]
        address = cluster.list_nodes("storage")[0]["address"]

        def get_node_status() -> Node:
            return next(node for node in cluster.call_api("GET", "/v1/cluster")["nodes"] if node["address"] == address)

        node_id = get_node_status()["id"]
        paths = [f"/v1/keys/{key_id}", f"/v1/cluster/nodes/{node_id}"]

        def send_deletions() -> list[int]:
            return [cluster.send_request("DELETE", path, headers={"Idempotency-Key": path})[0] for path in paths]

        expected_statuses = send_deletions()
        assert all(400 <= status < 500 for status in expected_statuses), expected_statuses
        if not IS_CONTROL:
            cluster.run_command("key", "rotate", "signing")
            cluster.call_api("POST", f"/v1/cluster/nodes/{node_id}/drain")
            wait_until(lambda: get_node_status()["removal_blocker"] is None, 120, f"end of the drain of node {node_id}")
        statuses = send_deletions()
        check_promise(204 not in statuses, f"expected {expected_statuses} for the copies of DELETE {paths}, got {statuses}")


run_script(main)
