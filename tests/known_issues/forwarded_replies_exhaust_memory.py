"""One tenant gets at most half of a query node's request memory, and cannot exhaust the node's.

A read token begins a transaction on one query node, and sends its query, whose result has 27 MB, to another, as a load balancer would.
It repeats that 40 times without reading the responses. With --control both requests go to the same node.
"""

from access_support import create_tenant, create_token, measure_query_node_mebibytes, open_unread_response
from harness import IS_CONTROL, check_promise, run_script, start_cluster

BUDGET_MEBIBYTES = 512
REQUEST_COUNT = 40
PIPELINE_PATH = "/db/acme/main/v3/pipeline"


def main() -> None:
    with start_cluster("--memory-budget", f"{BUDGET_MEBIBYTES}MiB", "--query-nodes", "2") as cluster:
        create_tenant(cluster, "acme", quota={"max_connections": 2})
        cluster.execute_sql("acme", "main", "CREATE TABLE files (content)", *["INSERT INTO files VALUES (zeroblob(1000000))"] * 20)
        token, responses = create_token(cluster, "acme", "read", "main")["token"], []
        begin_url = cluster.query_urls[0 if IS_CONTROL else 1]
        for _ in range(REQUEST_COUNT):
            begin_body = {"requests": [{"type": "execute", "stmt": {"sql": "BEGIN"}}]}
            baton = cluster.send_request("POST", PIPELINE_PATH, begin_body, token=token, url=begin_url)[1].get("baton")
            body = {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": "SELECT * FROM files"}}, {"type": "close"}]}
            responses.append(open_unread_response(cluster, "POST", PIPELINE_PATH, body, {"Authorization": f"Bearer {token}"}))
        used_mebibytes = measure_query_node_mebibytes(cluster)
        print(f"used_mebibytes={used_mebibytes}")
        check_promise(
            used_mebibytes < BUDGET_MEBIBYTES,
            f"with {len(responses)} unread responses, a query node with a budget of {BUDGET_MEBIBYTES} MiB uses {used_mebibytes} MiB",
        )


run_script(main)
