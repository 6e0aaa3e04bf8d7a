"""A query node that gets SIGTERM finishes the requests that were forwarded to it.

A cursor commits a transaction and returns 12 MB through a second query node, to a client that reads 2 MB a second.
The first node gets SIGTERM after the first line. In the control, the client reads from the first node directly.
"""

import http.client
import json
import signal
import time
from urllib.parse import urlsplit

from commits_support import HranaStream
from harness import IS_CONTROL, check_promise, is_process_running, run_script, signal_node, start_cluster, wait_until

QUERY = "WITH RECURSIVE numbers(number) AS (VALUES (1) UNION ALL SELECT number + 1 FROM numbers WHERE number < 3) SELECT hex(zeroblob(2000000)) FROM numbers"
READ_BYTES = 100_000
READ_INTERVAL_SECONDS = 0.05


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        stream = HranaStream(cluster, "acme", url=cluster.query_urls[0])
        stream.execute_sql("BEGIN")
        node = cluster.list_nodes("query")[0]

        connection = http.client.HTTPConnection(urlsplit(cluster.query_urls[0 if IS_CONTROL else 1]).netloc, timeout=60)
        body = {"baton": stream.baton, "batch": {"steps": [{"stmt": {"sql": sql}} for sql in ("COMMIT", QUERY)]}}
        connection.request("POST", "/db/acme/main/v3/cursor", json.dumps(body).encode(), {"Authorization": f"Bearer {cluster.admin_token}"})
        response, start_time, read_bytes = connection.getresponse(), time.monotonic(), 0
        assert response.status == 200, response.read()
        response.readline()
        signal_node(node, signal.SIGTERM)
        try:
            while chunk := response.read(READ_BYTES):
                read_bytes += len(chunk)
                time.sleep(READ_INTERVAL_SECONDS)
        except (http.client.HTTPException, ConnectionError) as error:
            check_promise(False, f"the cursor was cut off after {read_bytes} bytes and {time.monotonic() - start_time:.1f} s: {error!r}")
        wait_until(lambda: not is_process_running(node["pid"]), 30, "the exit of the first query node")
        cluster.call_api("GET", "/healthz", url=cluster.query_urls[1])


run_script(main)
