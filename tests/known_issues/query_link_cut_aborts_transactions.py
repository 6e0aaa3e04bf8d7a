"""Requests succeed, without session affinity, if each query node reaches the log and storage nodes.

With one cut link between two query nodes, every transaction that crosses it fails. The control cuts another pair. Requires root.
"""

import time

from harness import IS_CONTROL, check_promise, run_script
from network_cluster import start_network_cluster

PIPELINE = "/db/acme/main/v3/pipeline"


def main() -> None:
    with start_network_cluster() as (network, client):

        def run_pipeline(node_index: int, baton: str | None, *statements: str) -> dict:
            body = {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]}
            return client.send_request("POST", PIPELINE, body, url=client.query_urls[node_index])[1]

        client.call_api("POST", "/v1/tenants", {"name": "acme"})
        client.execute_sql("acme", "main", "CREATE TABLE t (v)")
        nodes = network.list_nodes("query")
        peer = nodes[2 if IS_CONTROL else 1]
        network.cut_links([(nodes[0], peer), (peer, nodes[0])])
        start_time, error_codes = time.monotonic(), []
        for _ in range(3):
            baton = run_pipeline(0, None, "PRAGMA busy_timeout = 20000", "BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)")["baton"]
            response = run_pipeline(1, baton, "COMMIT")
            if error := response["results"][0].get("error") if "results" in response else response:
                error_codes.append(error["code"])
        check_promise(
            not error_codes,
            f"3 transactions took {time.monotonic() - start_time:.0f} s and failed with {error_codes}; healthy={network.get_status()['healthy']}",
        )


run_script(main, depends_on_timing=True)
