"""A transaction that has committed is never reported as rolled back.

A proxy answers a COMMIT of Python's libsql with 502 after the node has applied it, and the query node restarts. As the manual
advises, the program reads the data to learn the outcome. It repeats the transaction only after TRANSACTION_ABORTED.
With --control, the response is lost but the node keeps running.
"""

import http.client
import json
import subprocess
import sys
from urllib.parse import urlsplit

from backup_support import SINGLE_NODES, QuietHandler, serve_requests
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from query_node_support import restart_query_node

# libsql holds the GIL during a request, so it cannot share a process with the proxy.
CLIENT_PROGRAM = """
import json, sys, libsql
connection, errors = libsql.connect(sys.argv[1], auth_token=sys.argv[2]), []
connection.execute("UPDATE accounts SET balance = balance - 30")
try:
    connection.commit()
except ValueError as commit_error:
    errors.append(str(commit_error))
    try:
        connection.execute("SELECT balance FROM accounts").fetchall()
    except ValueError as read_error:
        errors.append(str(read_error))
        if "TRANSACTION_ABORTED" in str(read_error):
            connection.rollback()
            connection.execute("UPDATE accounts SET balance = balance - 30")
            connection.commit()
print(json.dumps(errors))
"""


def main() -> None:
    lost_responses = []

    class Proxy(QuietHandler):
        def do_POST(self) -> None:
            body = self.read_body()
            connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc, timeout=60)
            connection.request("POST", self.path, body, dict(self.headers))
            response = connection.getresponse()
            content = response.read()
            if b"COMMIT" in body and b'"describe"' not in body and not lost_responses:
                lost_responses.append(content)
                if not IS_CONTROL:
                    restart_query_node(cluster)
                return self.send_reply(502, b"Bad Gateway")
            self.send_reply(response.status, content, {"Content-Type": response.getheader("Content-Type", "")})

    with start_cluster(*SINGLE_NODES) as cluster, serve_requests(Proxy) as proxy_url:
        token = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        cluster.execute_sql("acme", "main", "CREATE TABLE accounts AS SELECT 100 AS balance")
        errors = json.loads(
            subprocess.check_output([sys.executable, "-c", CLIENT_PROGRAM, f"{proxy_url}/db/acme/main/", token], timeout=100)
        )
        print(*errors, sep="\n")
        if not errors:
            raise RuntimeError("the proxy did not drop the response to COMMIT")
        rows = cluster.execute_sql("acme", "main", "SELECT balance FROM accounts")
        check_promise(rows == [[70]], f"the committed debit was reported as aborted and repeated: balance is {rows}, expected 70")


run_script(main)
