"""One tenant's invalid requests cost only that tenant.

One client repeats a request to POST /sql whose `params` is a string of 16 MB instead of an array. Another tenant reads pages meanwhile.
The query node has one worker thread. With --control the same string is the only element of the array.
"""

import http.client
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from urllib.parse import urlsplit

from access_support import create_neon_headers, create_tenant, create_token
from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster, wait_until

VALUE = b'"' + b"\x7f" * 16_000_000 + b'"'
BODY = b'{"query": "SELECT length($1::text)", "params": %s}' % (b"[%s]" % VALUE if IS_CONTROL else VALUE)
REQUEST_COUNT = 10
# Fifteen times the promised latency, so that a busy machine does not fail the control.
MAX_LATENCY_SECONDS = 0.3


def restart_with_one_worker(cluster: Cluster) -> None:
    """`pagefork up` derives the count from the machine's cores."""
    [node] = cluster.list_nodes("query")
    cluster.kill_node(node)
    node["command"][node["command"].index("--worker-threads") + 1] = "1"
    cluster.start_node(node)

    def is_ready() -> bool:
        with suppress(OSError):
            return cluster.send_request("GET", "/healthz")[0] == 200
        return False

    wait_until(is_ready, 60, "the query node's restart")


def send_requests(cluster: Cluster, token: str) -> None:
    for _ in range(REQUEST_COUNT):
        with closing(http.client.HTTPConnection(urlsplit(cluster.url).netloc, timeout=60)) as connection:
            connection.request("POST", "/sql", BODY, create_neon_headers("shop~main", token))
            response = connection.getresponse()
    print(f"status={response.status}, response_bytes={response.length}")


def main() -> None:
    with start_cluster() as cluster, ThreadPoolExecutor() as executor:
        restart_with_one_worker(cluster)
        quiet_token = create_tenant(cluster, "quiet")
        cluster.execute_sql("quiet", "main", "CREATE TABLE orders (id)")
        create_tenant(cluster, "shop", 15, quota={"sql_cpu_millis_per_second": 200})
        load, latencies = executor.submit(send_requests, cluster, create_token(cluster, "shop", "read", "main")["token"]), []
        while not load.done():
            start_time = time.monotonic()
            cluster.call_api("GET", "/v1/tenants/quiet/branches/main/pages/0", token=quiet_token)
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.02)
        load.result()
        slow_count = sum(seconds > MAX_LATENCY_SECONDS for seconds in latencies)
        description = f"{slow_count} of another tenant's {len(latencies)} page reads took over {MAX_LATENCY_SECONDS} s, the slowest {max(latencies):.3f} s"
        print(description)
        check_promise(slow_count < REQUEST_COUNT // 2, description)


run_script(main, depends_on_timing=True)
