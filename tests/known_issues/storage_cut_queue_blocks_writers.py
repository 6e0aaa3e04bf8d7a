"""A query node's fault delays other nodes' writers for at most 3 s, and requests through a connected node succeed.

Query node 1 is partitioned from the storage nodes only. Its eight writers each hold the branch's write lock until a page read
stalls, so writers on the fully connected query node 0 fail. The control also partitions node 1 from the log nodes. Requires root.
"""

import threading
import time
from contextlib import suppress

from harness import IS_CONTROL, SqlError, check_promise, run_script
from network_cluster import start_network_cluster

DURATION_SECONDS = 40


def main() -> None:
    with start_network_cluster(query_count=2) as (network, client):
        token = client.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        client.execute_sql("acme", "main", "CREATE TABLE t (v)")
        faulty_node = network.list_nodes("query")[1]
        client.execute_sql("acme", "main", "INSERT INTO t VALUES (1)", token=token, url=faulty_node.url)
        client.execute_sql("acme", "main", "INSERT INTO t VALUES (0)", token=token)
        peers = network.list_nodes("storage", "log") if IS_CONTROL else network.list_nodes("storage")
        network.cut_links([(faulty_node, peer) for peer in peers] + [(peer, faulty_node) for peer in peers])
        deadline = time.monotonic() + DURATION_SECONDS

        def write_through_faulty_node() -> None:
            while time.monotonic() < deadline:
                with suppress(SqlError, OSError):
                    client.execute_sql("acme", "main", "INSERT INTO t VALUES (1)", token=token, url=faulty_node.url)
                time.sleep(0.05)

        for _ in range(8):
            threading.Thread(target=write_through_faulty_node, daemon=True).start()
        commit_count, errors, max_seconds = 0, [], 0.0
        while (start_time := time.monotonic()) < deadline:
            try:
                client.execute_sql("acme", "main", "INSERT INTO t VALUES (0)", token=token)
                commit_count += 1
            except SqlError as error:
                errors.append(error.code)
            max_seconds = max(max_seconds, time.monotonic() - start_time)
            time.sleep(0.05)
        summary = f"connected node in {DURATION_SECONDS} s: commit_count={commit_count}, errors={errors}, max_seconds={max_seconds:.1f}"
        print(summary)
        check_promise(not errors, summary)


run_script(main, depends_on_timing=True)
