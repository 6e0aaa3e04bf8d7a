"""A vanished client holds a branch's write lock for 10 s.

A client that vanishes during PUT B/database holds it for 90 s. In the control it vanishes after BEGIN IMMEDIATE.
"""

import http.client
import time
from urllib.parse import urlsplit

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        if IS_CONTROL:
            cluster.call_api("POST", "/db/acme/main/v3/pipeline", {"requests": [{"type": "execute", "stmt": {"sql": "BEGIN IMMEDIATE"}}]})
        else:
            connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc)
            headers = {"Authorization": f"Bearer {cluster.admin_token}", "Content-Length": "8192"}
            connection.request("PUT", "/v1/tenants/acme/branches/main/database", b"SQLite format 3\0", headers)
        time.sleep(0.5)
        try:
            cluster.execute_sql("acme", "main", "PRAGMA busy_timeout = 40000", "CREATE TABLE t (v)")
        except SqlError as error:
            check_promise(False, f"a writer still waited 40 s after the other client had vanished: {error}")


run_script(main, depends_on_timing=True)
