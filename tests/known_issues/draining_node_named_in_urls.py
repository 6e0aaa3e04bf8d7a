"""A draining query node appears in new URLs.

Each node has its own --public-url, and PAGEFORK_URL names one node, as in docs/deployment.md. That node is drained, and then creates forks.
Without an argument, there are three query nodes and a SQLite tenant. With `postgres`, there are five and a PostgreSQL tenant.
With --control, there are five and a SQLite tenant.
"""

import time
from urllib.parse import urlsplit

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script
from production_cluster import enter_namespaces, start_production_cluster

ENGINE = "postgres" if "postgres" in ARGUMENTS and not IS_CONTROL else "sqlite"


def main() -> None:
    enter_namespaces()
    with start_production_cluster(query_count=5 if IS_CONTROL or ENGINE == "postgres" else 3) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme", "engine": ENGINE})
        cluster.run_command("cluster", "drain", cluster.list_nodes("query")[0]["address"])
        time.sleep(5)
        assert cluster.send_request("GET", "/healthz")[0] == 503
        urls = [cluster.call_api("POST", "/v1/tenants/acme/branches", {})["url"] for _ in range(10)]
        draining_urls = [url for url in urls if urlsplit(url).port == urlsplit(cluster.url).port]
        check_promise(not draining_urls, f"{len(draining_urls)} of 10 new URLs name the draining node, such as {draining_urls[:1]}")


run_script(main, depends_on_timing=True)
