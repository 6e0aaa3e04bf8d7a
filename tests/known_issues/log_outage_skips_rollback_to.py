"""A `ROLLBACK TO` that an outage fails aborts its transaction.

Usage: log_outage_skips_rollback_to.py [other_node|admin_token] [--control]
A transaction debits an account after a savepoint. The log nodes are paused during its `ROLLBACK TO`, and resume before its `COMMIT`.
  other_node:  Hrana 2, which @libsql/client uses, with the tenant's token. A load balancer sends that request to a second query node.
  admin_token: Hrana 3 with the admin token, through one query node.
With --control, the log nodes keep running.
"""

import signal
import time

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, signal_node, start_cluster


def main() -> None:
    uses_other_node, baton = ARGUMENTS != ["admin_token"], None

    def send_statements(*statements: str, node_index: int = 0) -> list[str]:
        """Returns the error codes. A request that fails as a whole keeps the baton."""
        nonlocal baton
        path = f"/db/acme/main/{'v2' if uses_other_node else 'v3'}/pipeline"
        body = {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]}
        status, response = cluster.send_request(
            "POST", path, body, token=token if uses_other_node else "", url=cluster.query_urls[node_index]
        )
        if status != 200:
            return [f"{status} {response['code']}"]
        baton = response["baton"]
        return [result["error"]["code"] for result in response["results"] if result["type"] == "error"]

    with start_cluster("--query-nodes", "2") as cluster:
        token = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        cluster.execute_sql("acme", "main", "CREATE TABLE accounts AS SELECT 100 AS balance")
        if error_codes := send_statements("BEGIN IMMEDIATE", "SAVEPOINT transfer", "UPDATE accounts SET balance = balance - 30"):
            raise RuntimeError(f"the transaction did not begin: {error_codes}")
        paused_nodes = [] if IS_CONTROL else cluster.list_nodes("log")
        for node in paused_nodes:
            signal_node(node, signal.SIGSTOP)
        time.sleep(1.5)
        rollback_errors = send_statements("ROLLBACK TO transfer", node_index=int(uses_other_node))
        for node in paused_nodes:
            signal_node(node, signal.SIGCONT)
        time.sleep(2)
        commit_errors = send_statements("COMMIT")
        rows = cluster.execute_sql("acme", "main", "SELECT balance FROM accounts")
        check_promise(rows == [[100]], f"the balance is {rows}, expected 100; {rollback_errors=}, {commit_errors=}")


run_script(main)
