"""A transaction survives a cut link between query nodes and the crash of one log node.

The forwarding node caches its route for 1 s. If that relay dies, requests that were never sent abort their transactions, although the
stream's node is alive and two other relays work. Each log node is killed in turn. The control waits 2 s after each kill. Requires root.
"""

import time

from harness import IS_CONTROL, check_promise, run_script
from network_cluster import start_network_cluster


def main() -> None:
    with start_network_cluster(query_count=2) as (network, client):

        def run_pipeline(node_index: int, branch: str, baton: str | None, sql: str) -> dict:
            body = {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]}
            return client.send_request("POST", f"/db/acme/{branch}/v3/pipeline", body, url=client.query_urls[node_index])[1]

        client.call_api("POST", "/v1/tenants", {"name": "acme"})
        client.execute_sql("acme", "main", "CREATE TABLE t (v)")
        first_node, second_node = network.list_nodes("query")
        network.cut_links([(first_node, second_node), (second_node, first_node)])
        errors = []
        for node in network.list_nodes("log") * 3:
            branch = f"branch-{time.monotonic_ns()}"
            client.call_api("POST", "/v1/tenants/acme/branches", {"name": branch})
            baton = run_pipeline(0, branch, None, "BEGIN IMMEDIATE")["baton"]
            response = run_pipeline(1, branch, baton, "INSERT INTO t VALUES (1)")
            assert response["results"][0]["type"] == "ok", response
            network.kill_node(node)
            time.sleep(2 if IS_CONTROL else 0.3)
            response = run_pipeline(1, branch, response["baton"], "INSERT INTO t VALUES (2)")
            if error := response["results"][0].get("error") if "results" in response else response:
                errors.append(error)
            network.start_node(node)
            network.wait_until_healthy()
            time.sleep(1.5)
        check_promise(not errors, f"{len(errors)} of 9 kills aborted the transaction: {errors[:1]}")


run_script(main, depends_on_timing=True)
