"""An export's position stays retained until the export ends.

A client downloads a branch with a TTL slowly. The branch expires during the download. All settings are the defaults.
--control gives the branch a TTL of one hour.
"""

import http.client
import time
from urllib.parse import urlsplit

from harness import IS_CONTROL, check_promise, run_script, start_cluster

CHUNK_BYTES = 256 * 1024


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "preview", "parent": "main", "ttl_seconds": 3600})
        insert = (
            "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 25000) INSERT INTO t SELECT randomblob(3000) FROM s"
        )
        cluster.execute_sql("acme", "preview", "CREATE TABLE t (v)", insert)
        branch = cluster.call_api("PATCH", "/v1/tenants/acme/branches/preview", {"ttl_seconds": 3600 if IS_CONTROL else 5})

        connection = http.client.HTTPConnection(urlsplit(cluster.query_urls[1]).netloc, timeout=60)
        connection.request("GET", "/v1/tenants/acme/branches/preview/database", headers={"Authorization": f"Bearer {cluster.admin_token}"})
        response, received_bytes, slow_end_time = connection.getresponse(), 0, time.monotonic() + 45
        assert response.status == 200, response.read()
        try:
            while chunk := response.read(CHUNK_BYTES):
                received_bytes += len(chunk)
                time.sleep(0.25 if time.monotonic() < slow_end_time else 0)
        except (OSError, http.client.HTTPException) as error:
            print(repr(error))
        check_promise(
            received_bytes == branch["logical_bytes"], f"the export ended after {received_bytes} of {branch['logical_bytes']} bytes"
        )


run_script(main, depends_on_timing=True)
