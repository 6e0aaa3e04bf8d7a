"""Behind a proxy that removes `x-libsql-client-version`, Python's libsql stores half of a transaction without an error.

With --control, the proxy forwards that header.
"""

import json

from backup_support import SINGLE_NODES, QuietHandler, serve_requests
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from libsql_support import run_python_client

CLIENT_PROGRAM = """
connection.executescript("SAVEPOINT batch; INSERT INTO items VALUES (1);")
connection.execute("INSERT INTO items VALUES (2)")
connection.commit()
"""


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE items (id)")

        class ProxyHandler(QuietHandler):
            def do_POST(self) -> None:
                if not IS_CONTROL:
                    del self.headers["x-libsql-client-version"]
                del self.headers["Authorization"]
                status, response = cluster.send_request("POST", self.path, self.read_body(), headers=dict(self.headers))
                self.send_reply(status, response if isinstance(response, bytes) else json.dumps(response).encode())

        with serve_requests(ProxyHandler) as proxy_url:
            error = run_python_client(cluster, f"{proxy_url}/db/acme/main/", CLIENT_PROGRAM)
        rows = cluster.execute_sql("acme", "main", "SELECT id FROM items")
        print(f"rows={rows}, error={error!r}")
        check_promise(rows != [[2]], f"a transaction inserted 1 and 2, and the table has rows={rows}; the client got error={error!r}")


run_script(main)
