"""After one lost response, every rollback() of a connection of Python's libsql fails with BATON_REUSED.

A proxy replaces the response to an INSERT with status 502. With --control, it does not forward that request either.
"""

import json

from backup_support import SINGLE_NODES, QuietHandler, serve_requests
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from libsql_support import run_python_client

CLIENT_PROGRAM = """
from contextlib import suppress
connection.execute("INSERT INTO items VALUES (1)")
with suppress(ValueError):
    connection.execute("INSERT INTO items VALUES (2)")
with suppress(ValueError):
    connection.rollback()
connection.rollback()
"""


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE items (id)")

        class ProxyHandler(QuietHandler):
            def do_POST(self) -> None:
                body = self.read_body()
                is_lost = b"VALUES (2)" in body and b'"describe"' not in body
                del self.headers["Authorization"]
                if not (is_lost and IS_CONTROL):
                    status, response = cluster.send_request("POST", self.path, body, headers=dict(self.headers))
                if is_lost:
                    status, response = 502, b""
                self.send_reply(status, response if isinstance(response, bytes) else json.dumps(response).encode())

        with serve_requests(ProxyHandler) as proxy_url:
            error = run_python_client(cluster, f"{proxy_url}/db/acme/main/", CLIENT_PROGRAM)
        # After SIGTERM, the node would wait for the open transaction.
        cluster.kill_node(cluster.list_nodes("query")[0])
        check_promise("BATON_REUSED" not in error, f"the second rollback() failed with {error}")


run_script(main)
