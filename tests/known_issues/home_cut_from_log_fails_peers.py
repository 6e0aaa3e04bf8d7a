"""A query node that reaches every other node serves its clients.

One query node is cut off from the log nodes only. The other query nodes keep forwarding requests to it.
The argument `hot` uses two query nodes that both receive writes to one branch, instead of four that receive reads.
--control cuts that node off from the storage nodes too, which its peers notice.
"""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script
from node_cluster import NodeCluster, start_nodes

IS_HOT = ARGUMENTS == ["hot"]
SQL = "INSERT INTO item VALUES (1)" if IS_HOT else "SELECT count(*) FROM item"
DETECTION_SECONDS = 15
MEASUREMENT_SECONDS = 5
REQUEST_INTERVAL_SECONDS = 0.04


def send_requests(cluster: NodeCluster, url: str, token: str, measurement_start: float) -> Counter:
    """Sends SQL at a fixed rate. Returns the outcomes of the requests that began after measurement_start."""
    with ThreadPoolExecutor(400) as executor:
        futures = []
        while (now := time.monotonic()) < measurement_start + MEASUREMENT_SECONDS:
            future = executor.submit(cluster.try_sql, "shop", SQL, url=url, token=token)
            futures += [future] * (now >= measurement_start)
            time.sleep(REQUEST_INTERVAL_SECONDS)
    return Counter(result[:170] if isinstance(result := future.result(), str) else "success" for future in futures)


def main() -> None:
    threading.stack_size(512 << 10)
    with start_nodes(query_count=2 if IS_HOT else 4) as cluster:
        tenant = cluster.call_api("POST", "/v1/tenants", {"name": "shop"})
        token = tenant["token"]
        cluster.execute_sql("shop", "main", "CREATE TABLE item (value)", token=token)
        # In a small cluster no URL reveals the home, so each node is cut off in turn.
        home_urls = cluster.query_urls if IS_HOT else [url for url in cluster.query_urls if tenant["url"].startswith(url)]
        for home_url in home_urls:
            home = cluster.list_nodes("query")[cluster.query_urls.index(home_url)]
            peer_url = next(url for url in cluster.query_urls if url != home_url and (IS_HOT or url not in tenant["query_urls"]))
            for node in cluster.list_nodes("log", *["storage"] * IS_CONTROL):
                cluster.cut_link(home, node)
            measurement_start = time.monotonic() + DETECTION_SECONDS
            with ThreadPoolExecutor() as executor:
                if IS_HOT:
                    executor.submit(send_requests, cluster, home_url, token, measurement_start)
                outcomes = send_requests(cluster, peer_url, token, measurement_start)
            forks = [
                cluster.call_api("POST", "/v1/tenants/shop/branches", {"name": f"{home['id']}-{index}"}, url=peer_url, token=token)
                for index in range(20)
            ]
            print(
                f"{home['id']} is cut off: /healthz succeeds={cluster.is_serving(home_url)}; {sum(fork['url'].startswith(home_url) for fork in forks)} of 20 new forks name it"
            )
            print(f"outcomes through {peer_url}: {dict(outcomes)}")
            failure_count = outcomes.total() - outcomes["success"]
            check_promise(
                not failure_count,
                f"{failure_count} of {outcomes.total()} requests failed on a query node without a cut link, over {DETECTION_SECONDS} s after another one was cut off",
            )
            cluster.restore_links()


run_script(main)
