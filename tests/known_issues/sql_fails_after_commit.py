"""`pagefork sql` reports a definite failure only if its statement was not applied.

The query node gets SIGTERM, as in a rolling restart, while the script's only statement runs.
"""

import os
import signal
import subprocess
import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from workflows_support import create_slow_query


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster:
        cluster.run_command("tenant", "create", "acme")
        cluster.execute_sql("acme", "main", "CREATE TABLE account (balance)", "INSERT INTO account VALUES (100)")
        sql = f"UPDATE account SET balance = balance - 10 * ({create_slow_query(cluster, 3)})"
        process = subprocess.Popen([cluster.binary, "sql", "acme", "main", sql], env=cluster.environment, stderr=subprocess.PIPE, text=True)
        time.sleep(0.8)
        if not IS_CONTROL:
            os.kill(cluster.list_nodes("query")[0]["pid"], signal.SIGTERM)
        error_text = process.communicate(timeout=90)[1]
        [[balance]] = cluster.execute_sql("acme", "main", "SELECT balance FROM account", url=cluster.query_urls[1])
        is_outcome_unknown = "may have been applied" in error_text or "outcome_unknown" in error_text
        check_promise(
            is_outcome_unknown or balance == (90 if process.returncode == 0 else 100),
            f"the balance went from 100 to {balance}, but the command exited with {process.returncode}: {error_text!r}",
        )


run_script(main, depends_on_timing=True)
