"""Unread responses stay within a query node's request memory, also if it forwarded them.

A read token opens 50 transactions on one query node. It sends each one's query, which returns 28 MB, to a second
node, as a load balancer would, and reads only the start of each response. The control sends them to the first node.
"""

import json
import socket
import time
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

from commits_support import HranaStream
from harness import IS_CONTROL, Node, check_promise, run_script, start_cluster

BUDGET_MEBIBYTES = 256
STREAM_COUNT = 50
QUERY = "WITH RECURSIVE numbers(number) AS (VALUES (1) UNION ALL SELECT number + 1 FROM numbers WHERE number < 280) SELECT hex(zeroblob(50000)) FROM numbers"


def measure_anonymous_mebibytes(node: Node) -> int:
    return int(Path(f"/proc/{node['pid']}/status").read_text().partition("RssAnon:")[2].split()[0]) // 1024


def main() -> None:
    with start_cluster("--query-nodes", "2", "--memory-budget", f"{BUDGET_MEBIBYTES}MiB") as cluster, ExitStack() as connections:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        token = cluster.call_api("POST", "/v1/tenants/acme/tokens", {"access": "read"})["token"]
        streams = [HranaStream(cluster, "acme", url=cluster.query_urls[0], token=token) for _ in range(STREAM_COUNT)]
        for stream in streams:
            stream.execute_sql("BEGIN")

        address, accepted_count = urlsplit(cluster.query_urls[0 if IS_CONTROL else 1]), 0
        for stream in streams:
            body = json.dumps({"baton": stream.baton, "requests": [{"type": "execute", "stmt": {"sql": QUERY}}, {"type": "close"}]})
            headers = f"Host: {address.netloc}\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}"
            connection = connections.enter_context(socket.create_connection((address.hostname, address.port), timeout=60))
            connection.sendall(f"POST {stream.path} HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode())
            accepted_count += b'"rows"' in connection.recv(4096)

        time.sleep(3)
        used_mebibytes = max(map(measure_anonymous_mebibytes, cluster.list_nodes("query")))
        summary = f"{accepted_count} of {STREAM_COUNT} responses were accepted, and a query node with a budget of {BUDGET_MEBIBYTES} MiB uses {used_mebibytes} MiB"
        print(summary)
        check_promise(used_mebibytes <= 2 * BUDGET_MEBIBYTES, summary)


run_script(main)
