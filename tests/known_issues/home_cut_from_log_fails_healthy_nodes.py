"""Requests succeed on a query node that reaches the log and storage nodes.

One of four query nodes is cut from the log nodes. It is the home of a branch, whose reads go to another node.
The control cuts a query node that is not the home. Requires root.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, SqlError, check_promise, run_script
from network_cluster import start_network_cluster

INTERVAL_SECONDS = 0.05
DETECTION_SECONDS = 20
MEASUREMENT_SECONDS = 10


def main() -> None:
    with start_network_cluster(query_count=4) as (network, client), ThreadPoolExecutor(400) as executor:
        token = client.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        client.execute_sql("acme", "main", "CREATE TABLE orders (id)")

        def read_orders(url: str) -> str:
            try:
                client.execute_sql("acme", "main", "SELECT count(*) FROM orders", url=url, token=token)
                return "ok"
            except SqlError as error:
                return error.code

        def start_reads(url: str, duration_seconds: float) -> list:
            futures = []
            for _ in range(int(duration_seconds / INTERVAL_SECONDS)):
                futures.append(executor.submit(read_orders, url))
                time.sleep(INTERVAL_SECONDS)
            return futures

        def count_statements(url: str) -> int:
            return int(re.search(rb"pagefork_statement_seconds_count\S* (\d+)", client.call_api("GET", "/metrics", url=url))[1])

        query_nodes = network.list_nodes("query")
        for entry_node in query_nodes:
            initial_counts = {node: count_statements(node.url) for node in query_nodes}
            assert {future.result() for future in start_reads(entry_node.url, 2)} == {"ok"}
            home_node = max(query_nodes, key=lambda node: count_statements(node.url) - initial_counts[node])
            if home_node is not entry_node:
                break
        else:
            raise RuntimeError("no query node forwards the tenant's requests")

        cut_node = next(node for node in query_nodes if node not in (entry_node, home_node)) if IS_CONTROL else home_node
        log_nodes = network.list_nodes("log")
        network.cut_links([(cut_node, node) for node in log_nodes] + [(node, cut_node) for node in log_nodes])
        start_reads(entry_node.url, DETECTION_SECONDS)
        codes = [future.result() for future in start_reads(entry_node.url, MEASUREMENT_SECONDS)]
        error_codes = [code for code in codes if code != "ok"]
        health_status = client.send_request("GET", "/healthz", url=cut_node.url)[0]
        check_promise(
            not error_codes,
            f"from {DETECTION_SECONDS} s after {cut_node.name} was cut from the log, {len(error_codes)} of {len(codes)} reads through "
            f"{entry_node.name} failed with {set(error_codes)}; /healthz of {cut_node.name} returns {health_status}",
        )


run_script(main)
