"""A request with an Idempotency-Key has one outcome: after a definite error, it must not apply.

A job re-creates its branch: DELETE, then fork. The DELETE reaches a paused query node. Its retry, with the same key and through another
node, gets 404. The job forks and commits. Then the first node resumes, and the same DELETE purges the new branch.
In the control the branch exists at first, so the retry gets 204.
"""

import http.client
import os
import signal
from urllib.parse import urlsplit

from harness import IS_CONTROL, check_promise, run_script, start_cluster

BRANCHES = "/v1/tenants/acme/branches"


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster:
        token = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)")
        if IS_CONTROL:
            cluster.call_api("POST", BRANCHES, {"name": "preview", "ttl_seconds": 3600})
        address = urlsplit(cluster.query_urls[1]).netloc
        paused_node = next(node for node in cluster.list_nodes("query") if address in node["command"])
        headers = {"Idempotency-Key": "delete-preview-1"}

        os.kill(paused_node["pid"], signal.SIGSTOP)
        first_attempt = http.client.HTTPConnection(address, timeout=30)
        first_attempt.request("DELETE", f"{BRANCHES}/preview", None, {"Authorization": f"Bearer {token}", **headers})
        retry_status, _ = cluster.send_request("DELETE", f"{BRANCHES}/preview", token=token, headers=headers)
        cluster.call_api("POST", BRANCHES, {"name": "preview", "ttl_seconds": 3600}, token=token)
        cluster.execute_sql("acme", "preview", "INSERT INTO t VALUES ('acknowledged')", token=token)
        os.kill(paused_node["pid"], signal.SIGCONT)
        first_status = first_attempt.getresponse().status

        branch_status, _ = cluster.send_request("GET", f"{BRANCHES}/preview")
        summary = f"retry_status={retry_status}, then first_status={first_status} for the same key; GET of the new branch returned {branch_status}"
        print(summary)
        check_promise(branch_status == 200, summary)


run_script(main, depends_on_timing=True)
