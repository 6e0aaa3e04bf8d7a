"""One tenant within its default quota cannot exhaust the memory of the log nodes.

A tenant renews the TTL of one branch, below branch_ops_per_second, with a new Idempotency-Key each time. The nodes have a memory budget of
256 MiB. The script fails at twice that, where a container limit would kill them. It takes 5 to 9 minutes.
--control sends the same requests without a key.
"""

import http.client
import json
import multiprocessing
import time
import uuid
from pathlib import Path
from urllib.parse import urlsplit

from harness import IS_CONTROL, Node, check_promise, run_script, start_cluster
from node_cluster import enter_namespaces

BUDGET_MIB = 256
DURATION_SECONDS = 540
PROCESS_COUNT = 24
REQUESTS_PER_SECOND = 2300
PARENT_NAME, BRANCH_NAME = "p" * 250, "b" * 250


def send_requests(url: str, token: str, success_counts: list[int], index: int) -> None:
    connection, start_time = http.client.HTTPConnection(urlsplit(url).netloc, timeout=30), time.monotonic()
    for request_index in range(DURATION_SECONDS * REQUESTS_PER_SECOND // PROCESS_COUNT):
        time.sleep(max(0, start_time + request_index * PROCESS_COUNT / REQUESTS_PER_SECOND - time.monotonic()))
        headers = {"Authorization": f"Bearer {token}"} | ({} if IS_CONTROL else {"Idempotency-Key": uuid.uuid4().hex})
        connection.request("PATCH", f"/v1/tenants/acme/branches/{BRANCH_NAME}", json.dumps({"ttl_seconds": 3600}).encode(), headers)
        response = connection.getresponse()
        response.read()
        success_counts[index] += response.status == 200


def get_anonymous_mib(node: Node) -> int:
    lines = Path(f"/proc/{node['pid']}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("RssAnon:")) // 1024


def main() -> None:
    enter_namespaces()
    with start_cluster("--memory-budget", f"{BUDGET_MIB}MiB") as cluster:
        token = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": PARENT_NAME})
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": BRANCH_NAME, "parent": PARENT_NAME})
        success_counts = multiprocessing.Array("q", PROCESS_COUNT, lock=False)
        processes = [
            multiprocessing.Process(target=send_requests, args=(cluster.url, token, success_counts, index), daemon=True)
            for index in range(PROCESS_COUNT)
        ]
        for process in processes:
            process.start()
        start_time, sizes_mib = time.monotonic(), [0]
        try:
            while time.monotonic() - start_time < DURATION_SECONDS and max(sizes_mib) <= 2 * BUDGET_MIB:
                time.sleep(0.2)
                sizes_mib = [get_anonymous_mib(node) for node in cluster.list_nodes("log")]
        finally:
            for process in processes:
                process.kill()
        summary = f"after {sum(success_counts)} requests in {time.monotonic() - start_time:.0f} s, the log nodes use {sizes_mib} MiB of a {BUDGET_MIB} MiB budget"
        print(summary)
        check_promise(max(sizes_mib) <= 2 * BUDGET_MIB, summary)


run_script(main, depends_on_timing=True)
