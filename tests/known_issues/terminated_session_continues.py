"""A terminated session gives up its lock within 10 s, and its later statements fail.

The default case `lock` terminates an HTTP stream in a write transaction, whose client then sends `get_autocommit` every 3 s. The case `statement`
terminates a stream during an autocommit statement, and sends a write with the returned baton.
With --control the first client sends nothing, and the second sends its write in the terminated request.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any

from access_support import create_tenant
from harness import ARGUMENTS, IS_CONTROL, Cluster, check_promise, run_script, start_cluster, wait_until

SESSIONS_PATH = "/v1/tenants/acme/sessions"
ENDLESS_QUERY = "WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT count(*) FROM numbers"
INSERT = "INSERT INTO orders VALUES (1)"


def send_pipeline(cluster: Cluster, baton: str | None, *requests: str | dict[str, Any]) -> str | None:
    """Returns the next baton. A string in requests is a statement."""
    body = [{"type": "execute", "stmt": {"sql": request}} if isinstance(request, str) else request for request in requests]
    return cluster.send_request("POST", "/db/acme/main/v3/pipeline", {"baton": baton, "requests": body})[1].get("baton")


def terminate_session(cluster: Cluster) -> None:
    wait_until(lambda: cluster.call_api("GET", SESSIONS_PATH)["sessions"], 10, "a listed session")
    [session] = cluster.call_api("GET", SESSIONS_PATH)["sessions"]
    assert cluster.call_api("DELETE", f"{SESSIONS_PATH}/{session['id']}") is True


def main() -> None:
    with start_cluster() as cluster, ThreadPoolExecutor() as executor:
        create_tenant(cluster, "acme")
        cluster.execute_sql("acme", "main", "CREATE TABLE orders (id)")
        if ARGUMENTS == ["statement"]:
            request = executor.submit(send_pipeline, cluster, None, ENDLESS_QUERY, *([INSERT] if IS_CONTROL else []))
            time.sleep(1)
            terminate_session(cluster)
            if (baton := request.result()) and not IS_CONTROL:
                send_pipeline(cluster, baton, INSERT)
            rows = cluster.execute_sql("acme", "main", "SELECT * FROM orders")
            return check_promise(not rows, f"the terminated session has committed {rows}")
        baton = send_pipeline(cluster, None, "BEGIN", INSERT)
        terminate_session(cluster)
        write = executor.submit(cluster.execute_sql, "acme", "main", "PRAGMA busy_timeout = 30000", INSERT)
        while wait([write], timeout=3).not_done:
            if baton and not IS_CONTROL:
                baton = send_pipeline(cluster, baton, {"type": "get_autocommit"})
        check_promise(write.exception() is None, f"30 s after the termination, another writer got {write.exception()}")


run_script(main)
