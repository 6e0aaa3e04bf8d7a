"""A disconnect stops the running statement and rolls it back.

`pagefork sql` gets SIGINT (Ctrl-C) early in a DELETE of about 1 s. With --control, the same statement is
sent to v3/pipeline instead of v3/cursor, and that connection is closed at the same time.
"""

import http.client
import json
import signal
import subprocess
import time
from urllib.parse import urlsplit

from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster
from workflows_support import create_slow_query

ATTEMPT_COUNT = 5
INTERRUPT_DELAY_SECONDS = 0.25


def interrupt_statement(cluster: Cluster, sql: str) -> None:
    if IS_CONTROL:
        connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc)
        body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": sql}}]})
        connection.request("POST", "/db/acme/main/v3/pipeline", body, {"Authorization": f"Bearer {cluster.admin_token}"})
        time.sleep(INTERRUPT_DELAY_SECONDS)
        connection.close()
        return
    process = subprocess.Popen(
        [cluster.binary, "sql", "acme", "main", sql],
        env=cluster.environment,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    time.sleep(INTERRUPT_DELAY_SECONDS)
    process.send_signal(signal.SIGINT)
    process.wait(30)


def main() -> None:
    with start_cluster() as cluster:
        cluster.run_command("tenant", "create", "acme")
        slow_query, late_commit_count = create_slow_query(cluster, 0.85), 0
        for index in range(ATTEMPT_COUNT):
            cluster.execute_sql("acme", "main", f"CREATE TABLE t{index} AS SELECT 1 AS value")
            interrupt_statement(cluster, f"DELETE FROM t{index} WHERE value = ({slow_query})")
            # A commit that was sent before the disconnect has applied by then.
            time.sleep(0.3)
            first_rows = cluster.execute_sql("acme", "main", f"SELECT value FROM t{index}")
            time.sleep(2)
            second_rows = cluster.execute_sql("acme", "main", f"SELECT value FROM t{index}")
            late_commit_count += first_rows == [[1]] and second_rows == []
        check_promise(
            late_commit_count == 0,
            f"in {late_commit_count} of {ATTEMPT_COUNT} attempts the row existed 300 ms after the client's exit, and the interrupted DELETE then removed it",
        )


run_script(main, depends_on_timing=True)
