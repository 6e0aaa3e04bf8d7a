"""On SIGTERM, a query node serves its clients' open SQLite transactions for up to 10 s.

The client uses one of four query nodes, which has forwarded its BEGIN to the tenant's home.
--control uses the home itself.
"""

import time

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import NodeCluster, start_nodes

COMMIT_DELAY_SECONDS = 2


def run_pipeline(cluster: NodeCluster, url: str, token: str, baton: str | None, *statements: str) -> str:
    """Returns the next baton."""
    body = {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]}
    response = cluster.call_api("POST", "/db/shop/main/v3/pipeline", body, url=url, token=token)
    if any(result["type"] != "ok" for result in response["results"]):
        raise RuntimeError(response["results"])
    return response["baton"]


def main() -> None:
    with start_nodes(query_count=4) as cluster:
        tenant = cluster.call_api("POST", "/v1/tenants", {"name": "shop"})
        token, home_url = tenant["token"], next(url for url in cluster.query_urls if tenant["url"].startswith(url))
        client_url = home_url if IS_CONTROL else next(url for url in cluster.query_urls if url not in tenant["query_urls"])
        other_url = next(url for url in tenant["query_urls"] if url != home_url)
        cluster.execute_sql("shop", "main", "CREATE TABLE item (value)", token=token)
        # A node forwards only to a home whose load report is recent.
        for _ in range(30):
            cluster.execute_sql("shop", "main", "SELECT count(*) FROM item", url=client_url, token=token)
            time.sleep(0.02)
        baton = run_pipeline(cluster, client_url, token, None, "BEGIN IMMEDIATE", "INSERT INTO item VALUES (1)")
        process = cluster.list_nodes("query")[cluster.query_urls.index(client_url)]["process"]
        process.terminate()
        time.sleep(COMMIT_DELAY_SECONDS)
        try:
            run_pipeline(cluster, client_url, token, baton, "COMMIT")
        except (OSError, RuntimeError) as error:
            result = cluster.try_sql("shop", "INSERT INTO item VALUES (2)", url=other_url, token=token)
            check_promise(
                False,
                f"COMMIT failed {COMMIT_DELAY_SECONDS} s after SIGTERM (exit status {process.poll()}): {error!r}; another node's writer then got: {result}",
            )


run_script(main)
