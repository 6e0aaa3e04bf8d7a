"""A write transaction that has the lock and makes steady progress commits. Requires tc.

Query node 0 receives 3 Mbit/s. Its transaction scans 8 MB and inserts a row, while node 1 writes once a second.
With --control, the link is not limited.
"""

import threading
from contextlib import suppress

from harness import IS_CONTROL, SqlError, check_promise, run_script
from network_cluster import run_shell, start_network_cluster


def main() -> None:
    with start_network_cluster(query_count=2) as (network, client):
        slow_node, other_node = network.list_nodes("query")
        client.call_api("POST", "/v1/tenants", {"name": "acme"})
        numbers = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 8000)"
        client.execute_sql(
            "acme",
            "main",
            "CREATE TABLE totals (v)",
            f"CREATE TABLE items AS {numbers} SELECT i, randomblob(990) FROM n",
            url=other_node.url,
        )
        if not IS_CONTROL:
            run_shell(f"tc qdisc add dev v{slow_node.name} root tbf rate 3mbit burst 128kb latency 50ms")
        stop_event = threading.Event()

        def write_periodically() -> None:
            while not stop_event.wait(1):
                with suppress(SqlError, OSError):
                    client.execute_sql("acme", "main", "INSERT INTO totals VALUES (0)", url=other_node.url)

        threading.Thread(target=write_periodically, daemon=True).start()
        statements = ["BEGIN IMMEDIATE", "INSERT INTO totals SELECT sum(i) FROM items", "COMMIT"]
        try:
            client.execute_sql("acme", "main", *statements, url=slow_node.url, timeout=200)
        except SqlError as error:
            check_promise(False, f"the transaction failed: {error}")
        finally:
            stop_event.set()


run_script(main, depends_on_timing=True)
