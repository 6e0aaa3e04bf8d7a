"""On a node with TLS, every cancel request of libpq 17 or later reports a failure, although it was applied.

With --control, the node has no certificate.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, check_promise, run_script
from production_cluster import PROXY_URL, enter_namespaces, start_production_cluster


def main() -> None:
    enter_namespaces()
    assert psycopg.capabilities.has_cancel_safe(), "psycopg needs libpq 17 or later"
    with start_production_cluster(query_count=1, proxy_url=PROXY_URL if IS_CONTROL else "") as cluster, ThreadPoolExecutor() as executor:
        cluster.call_api("POST", "/v1/tenants", {"name": "shop", "engine": "postgres"})
        with cluster.open_session("shop") as session:
            statement = executor.submit(session.execute, "SELECT pg_sleep(10)")
            time.sleep(1)
            error = executor.submit(session.cancel_safe).exception()
            print(f"the statement gave {statement.exception()!r}")
            check_promise(not error, f"cancel_safe() raised: {error}")


run_script(main, depends_on_timing=True)
