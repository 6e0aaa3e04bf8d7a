"""The command line handles a load balancer's error statuses, whose bodies are HTML.

Usage: load_balancer_errors_misread.py [retry|outcome] [--control]     (default: both cases)

retry:   the first request of `branch run` gets 503, which must be retried.
outcome: the response to a statement that committed is replaced by 502, which must not read as a definite failure.
With --control, the errors have Pagefork's JSON bodies.
"""

import http.client
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

from harness import ARGUMENTS, IS_CONTROL, Cluster, check_promise, run_script, start_cluster


def run_case(cluster: Cluster, case: str) -> str | None:
    has_failed = threading.Event()

    class LoadBalancer(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            should_fail = self.command == "POST" and not has_failed.is_set()
            if not should_fail or case == "outcome":
                connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc, timeout=60)
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                status, content = response.status, response.read()
                connection.close()
            if should_fail:
                has_failed.set()
                status, code = (503, "unavailable") if case == "retry" else (502, "outcome_unknown")
                content = (json.dumps({"code": code, "message": "no backend"}) if IS_CONTROL else f"<h1>{status}</h1>").encode()
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = do_PATCH = do_DELETE = forward_request

    arguments = ["branch", "run", "acme", "--", "true"] if case == "retry" else ["sql", "acme", "main", "INSERT INTO payments VALUES (1)"]
    with ThreadingHTTPServer(("127.0.0.1", 0), LoadBalancer) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        environment = cluster.environment | {"PAGEFORK_URL": f"http://127.0.0.1:{server.server_port}"}
        result = cluster.run_command(*arguments, env=environment, check=False)
        server.shutdown()
    if result.returncode == 0:
        return None
    if case == "retry":
        return f"retry: one 503 failed the command: {result.stderr!r}"
    if cluster.execute_sql("acme", "main", "SELECT id FROM payments") and "may have been applied" not in result.stderr:
        return f"outcome: the INSERT committed, and the command printed {result.stderr!r}"
    return None


def main() -> None:
    with start_cluster() as cluster:
        cluster.run_command("tenant", "create", "acme")
        cluster.execute_sql("acme", "main", "CREATE TABLE payments (id)")
        problems = [problem for case in ARGUMENTS or ["retry", "outcome"] if (problem := run_case(cluster, case))]
        check_promise(not problems, "\n".join(problems))


run_script(main, depends_on_timing=True)
