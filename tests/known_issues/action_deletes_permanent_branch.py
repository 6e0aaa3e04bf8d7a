"""The action never deletes a branch without a TTL, or a successor of the branch that it checked.

Usage, from the checkout: action_deletes_permanent_branch.py [--control]

A load balancer answers the action's first DELETE with 503, so curl repeats it after a second. Meanwhile the branch
expires or is deleted, and a user creates a permanent branch with its name. With --control, that happens before the action starts.
"""

import json
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from workflows_support import run_action

BRANCH_PATH = "/v1/tenants/acme/branches/staging"


def main() -> None:
    with start_cluster() as cluster:
        token = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        run_action(cluster, token, "create", "staging").check_returncode()
        is_replaced = threading.Event()

        def replace_with_permanent_branch() -> None:
            cluster.run_command("branch", "delete", "acme", "staging")
            cluster.run_command("branch", "create", "acme", "staging")
            cluster.execute_sql("acme", "staging", "CREATE TABLE orders AS SELECT 42 AS id")
            is_replaced.set()

        class LoadBalancer(BaseHTTPRequestHandler):
            def forward_request(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if self.command == "DELETE" and not is_replaced.is_set():
                    replace_with_permanent_branch()
                    status, response = 503, {"code": "unavailable", "message": "no backend is available"}
                else:
                    status, response = cluster.send_request(self.command, self.path, body, headers=dict(self.headers))
                content = response if isinstance(response, bytes) else json.dumps(response).encode()
                self.send_response_only(status)
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                self.wfile.write(content)

            do_GET = do_POST = do_PATCH = do_DELETE = forward_request

        if IS_CONTROL:
            replace_with_permanent_branch()
        with HTTPServer(("127.0.0.1", 0), LoadBalancer) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            result = run_action(cluster, token, "delete", "staging", url=f"http://127.0.0.1:{server.server_port}")
            server.shutdown()
        status = cluster.send_request("GET", BRANCH_PATH)[0]
        check_promise(status == 200, f"the action exited with {result.returncode} and deleted a branch without a TTL: GET returns {status}")


run_script(main, depends_on_timing=True)
