"""`branch run --keep-on-failure 2h` reports that it keeps the fork, but a delayed renewal then restores the short TTL.

A proxy delays one renewal by 1 s, and the command fails meanwhile. In the control, that renewal completes first.
"""

import http.client
import subprocess
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

from connectors_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster

TTL_SECONDS = 6


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.run_command("tenant", "create", "acme")
        has_renewal = threading.Event()

        class ProxyHandler(BaseHTTPRequestHandler):
            def forward_request(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if self.command == "PATCH" and not has_renewal.is_set() and not IS_CONTROL:
                    has_renewal.set()
                    time.sleep(1)
                connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc)
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                with suppress(OSError):
                    self.send_response_only(response.status)
                    self.end_headers()
                    self.wfile.write(response.read())
                if self.command == "PATCH":
                    has_renewal.set()

            do_GET = do_POST = do_PATCH = do_DELETE = forward_request

        proxy = ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler)
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        options = ["--url", f"http://127.0.0.1:{proxy.server_port}", "--ttl", str(TTL_SECONDS), "--keep-on-failure", "2h"]
        command = [cluster.binary, "branch", "run", "acme", *options, "--", "sh", "-c", "echo $PAGEFORK_BRANCH; read line"]
        runner = subprocess.Popen(
            command, env=cluster.environment, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        name = runner.stdout.readline().strip()
        assert has_renewal.wait(30), "the runner sent no renewal"
        _, errors = runner.communicate(timeout=60)
        assert "is kept for 7200 s" in errors, errors
        time.sleep(TTL_SECONDS + 3)
        status, _ = cluster.send_request("GET", f"/v1/tenants/acme/branches/{name}")
        check_promise(
            status == 200, f"the runner reported that {name} is kept for 7200 s, but after {TTL_SECONDS + 3} s it has status={status}"
        )


run_script(main)
