"""Reads succeed while a query node's disk is stalled.

One of four query nodes has a frozen file system. One tenant sends it a few transactions of 3 MB, which spill to that disk.
Another tenant runs a query that needs about 30 ms of CPU time and no disk, through that node and through a healthy one.
--control sends transactions of 1 MB, which do not spill.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import run_program, start_nodes

# Each node has two background threads.
TRANSACTION_COUNT = 3
TRANSACTION_BYTES = 1_000_000 if IS_CONTROL else 3_000_000
READ_SQL = (
    "WITH RECURSIVE numbers (n) AS (SELECT value FROM item UNION ALL SELECT n + 1 FROM numbers LIMIT 200000) SELECT min(n) FROM numbers"
)
READ_COUNT = 40
READ_TIMEOUT_SECONDS = 20


def main() -> None:
    with start_nodes(query_count=4, disk_mib={"query": 2048}) as cluster, ThreadPoolExecutor(300) as executor:
        tenant = cluster.call_api("POST", "/v1/tenants", {"name": "quiet"})
        loader_token = cluster.call_api("POST", "/v1/tenants", {"name": "loader"})["token"]
        home_url = next(url for url in cluster.query_urls if tenant["url"].startswith(url))
        peer_url = next(url for url in cluster.query_urls if url not in tenant["query_urls"])
        cluster.execute_sql("quiet", "main", "CREATE TABLE item AS SELECT 1 AS value", url=home_url, token=tenant["token"])
        cluster.execute_sql("loader", "main", "CREATE TABLE item (value)", url=home_url, token=loader_token)
        for index in range(TRANSACTION_COUNT):
            cluster.call_api("POST", "/v1/tenants/loader/branches", {"name": f"job-{index}"})
        volume = cluster.list_nodes("query")[cluster.query_urls.index(home_url)]["volume"]
        run_program("fsfreeze", "--freeze", volume)
        try:
            for index in range(TRANSACTION_COUNT):
                sql = f"INSERT INTO item VALUES (zeroblob({TRANSACTION_BYTES}))"
                executor.submit(cluster.try_sql, "loader", sql, branch=f"job-{index}", url=home_url, token=loader_token)
                # At this interval the node forwards none of them.
                time.sleep(0.5)
            reads = {home_url: [], peer_url: []}
            for _ in range(READ_COUNT):
                for url, futures in reads.items():
                    futures.append(
                        executor.submit(cluster.try_sql, "quiet", READ_SQL, url=url, token=tenant["token"], timeout=READ_TIMEOUT_SECONDS)
                    )
                time.sleep(0.2)
            home_results, peer_results = [Counter(str(future.result()) for future in futures) for futures in reads.values()]
            is_serving, status = cluster.is_serving(home_url), cluster.call_api("GET", "/v1/cluster", url=peer_url)
        finally:
            run_program("fsfreeze", "--unfreeze", volume)
        print(f"/healthz succeeds={is_serving}; problems={status['problems']}")
        description = f"another tenant's reads got {dict(home_results)} on the stalled node, and {dict(peer_results)} on a healthy one"
        check_promise(peer_results["[[1]]"] == READ_COUNT and (home_results["[[1]]"] == READ_COUNT or not is_serving), description)


run_script(main)
