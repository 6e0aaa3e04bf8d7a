"""A snapshot that is open for over 2 s takes a lease and stays readable, also across pauses of any nodes.

A read transaction begins, another client overwrites its table, and the log nodes are paused with SIGSTOP.
By default the pause precedes the lease and lasts 15 s. With the argument `leased`, it follows the lease and lasts 35 s.
--control waits as long without the pause.
"""

import signal
import time

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, signal_node, start_cluster

DELAY_SECONDS, PAUSE_SECONDS = (4, 35) if "leased" in ARGUMENTS else (1.2, 15)


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme", "retention_seconds": 1})
        numbers = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1500)"
        cluster.execute_sql(
            "acme",
            "main",
            "CREATE TABLE t (id INTEGER PRIMARY KEY, version, body)",
            f"{numbers} INSERT INTO t SELECT i, 1, randomblob(3000) FROM n",
        )
        baton = None

        def execute_statement(sql: str) -> dict:
            nonlocal baton
            body = {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]}
            response = cluster.call_api("POST", "/db/acme/main/v3/pipeline", body, url=cluster.query_urls[1])
            baton = response["baton"]
            return response["results"][0]

        execute_statement("BEGIN")
        assert execute_statement("SELECT version FROM t WHERE id = 1")["type"] == "ok"
        cluster.execute_sql("acme", "main", "UPDATE t SET version = 2, body = randomblob(3000)")
        time.sleep(DELAY_SECONDS)
        paused_nodes = [] if IS_CONTROL else cluster.list_nodes("log")
        for node in paused_nodes:
            signal_node(node, signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        for node in paused_nodes:
            signal_node(node, signal.SIGCONT)
        for index in range(1, 45):
            time.sleep(1)
            result = execute_statement(f"SELECT version FROM t WHERE id = {index * 577 % 1500}")
            check_promise(result["type"] == "ok", f"the open transaction failed {index} s after the pause: {result.get('error')}")
            check_promise(result["response"]["result"]["rows"][0][0]["value"] == "1", f"expected version=1, got {result}")


run_script(main, depends_on_timing=True)
