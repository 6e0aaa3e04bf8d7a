"""After a proxy has lost the request with a ROLLBACK TO, the COMMIT of Python's libsql stores the writes after the savepoint.

With --control, the proxy forwards that request.
"""

import json
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster

# It runs in a child process, because libsql holds the GIL during a request.
CLIENT_PROGRAM = """
import contextlib, libsql, os, sys
connection = libsql.connect(sys.argv[1], auth_token=os.environ["PAGEFORK_TOKEN"])
for sql in ["INSERT INTO items VALUES (1)", "SAVEPOINT s", "INSERT INTO items VALUES (2)"]:
    connection.execute(sql)
with contextlib.suppress(ValueError):
    connection.execute("ROLLBACK TO s")
with contextlib.suppress(ValueError):
    connection.commit()
"""


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE items (id)")

        class ProxyHandler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body, status, response = self.rfile.read(int(self.headers["Content-Length"])), 502, b""
                del self.headers["Authorization"]
                if IS_CONTROL or b"ROLLBACK TO" not in body:
                    status, response = cluster.send_request("POST", self.path, body, headers=dict(self.headers))
                self.send_response_only(status)
                self.end_headers()
                self.wfile.write(response if isinstance(response, bytes) else json.dumps(response).encode())

        with ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            url = f"http://127.0.0.1:{server.server_port}/db/acme/main/"
            subprocess.run([sys.executable, "-c", CLIENT_PROGRAM, url], env=cluster.environment, check=True, timeout=120)
            server.shutdown()
        rows = cluster.execute_sql("acme", "main", "SELECT id FROM items")
        check_promise([2] not in rows, f"the commit stored rows={rows} after a failed ROLLBACK TO")


run_script(main)
