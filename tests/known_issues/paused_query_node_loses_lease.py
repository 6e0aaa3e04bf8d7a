"""A snapshot that is open for over 2 s takes a lease and stays readable.

An export has begun when its query node is paused for 60 s, and another node overwrites every row. --control omits the pause.
"""

import http.client
import signal
import time
from urllib.parse import urlsplit

from harness import IS_CONTROL, Violation, run_script, signal_node
from node_cluster import start_nodes
from storage_support import create_insert_statement

PAUSE_SECONDS = 60


def main() -> None:
    with start_nodes(query_count=2, storage_flags=("--flush-age-ms", "500", "--sweep-interval-ms", "500")) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme", "retention_seconds": 0})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", create_insert_statement(25_000, 3900))
        connection = http.client.HTTPConnection(urlsplit(cluster.query_urls[1]).netloc, timeout=60)
        connection.request("GET", "/v1/tenants/acme/branches/main/database", headers={"Authorization": f"Bearer {cluster.admin_token}"})
        response = connection.getresponse()
        assert response.status == 200, f"the export returned status={response.status}"
        time.sleep(5)  # The export fills its buffers, so that no storage read times out in the pause.
        node = cluster.list_nodes("query")[1]
        if not IS_CONTROL:
            signal_node(node, signal.SIGSTOP)
        cluster.execute_sql("acme", "main", "UPDATE t SET v = randomblob(3900)")
        for _ in range(PAUSE_SECONDS):
            time.sleep(1)
            if IS_CONTROL:
                response.read(1 << 18)
        signal_node(node, signal.SIGCONT)
        try:
            response.read()
        except (http.client.IncompleteRead, ConnectionError) as error:
            assert "is no longer retained" in node["log_file"].read_text(), "the export failed for another reason"
            raise Violation(f"the export lost its position: {error!r}") from error


run_script(main, depends_on_timing=True)
