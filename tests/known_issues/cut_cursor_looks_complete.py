"""A failure never costs a right answer: a query that is cut off must fail, not return fewer rows.

Stock Python libsql reads through nginx with a bare `proxy_pass`, which uses HTTP/1.0 upstream (set explicitly
here, because nginx 1.29.7 changed the default). During a long SELECT, the argument selects the event:
`expire` (default) the token expires; `kill` the query node is killed.
The control has the same event with `proxy_http_version 1.1`. Requires nginx, on PATH or in NGINX_BINARY.
"""

import os
import socket
import subprocess
import sys
import time

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster, wait_until

EVENT = ARGUMENTS[0] if ARGUMENTS else "expire"
ROW_COUNT = 20_000
# Each row scans the table, so the query runs for many seconds and streams its rows meanwhile.
QUERY = "SELECT id, body, (SELECT count(*) FROM t AS other WHERE other.id + 0 < t.id) FROM t"
CLIENT_PROGRAM = """
import libsql, sys
try:
    print(len(libsql.connect(sys.argv[1], auth_token=sys.stdin.read()).execute(sys.argv[2]).fetchall()))
except BaseException as error:
    print("error:", error)
"""
NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; error_log nginx.log; events {{}}
http {{
    access_log off;
    client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
    server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass {url}; proxy_http_version {version}; }} }}
}}
"""


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql(
            "acme",
            "main",
            "CREATE TABLE t (id INTEGER PRIMARY KEY, body)",
            f"WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {ROW_COUNT}) INSERT INTO t SELECT i, hex(randomblob(30)) FROM n",
        )
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        config_path = cluster.directory / "nginx.conf"
        config_path.write_text(NGINX_CONFIG.format(port=port, url=cluster.url.rstrip("/"), version="1.1" if IS_CONTROL else "1.0"))
        proxy = subprocess.Popen([os.environ.get("NGINX_BINARY", "nginx"), "-p", cluster.directory, "-e", "nginx.log", "-c", config_path])
        try:
            wait_until(lambda: is_listening(port), 10, "nginx start")
            request = {"access": "read", "ttl_seconds": 3 if EVENT == "expire" else 600}
            token = cluster.call_api("POST", "/v1/tenants/acme/tokens", request)["token"]
            command = [sys.executable, "-c", CLIENT_PROGRAM, f"http://127.0.0.1:{port}/db/acme/main/", QUERY]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:
                client.stdin.write(token)
                client.stdin.close()
                if EVENT == "kill":
                    time.sleep(3)
                    cluster.kill_node(cluster.list_nodes("query")[0])
                output = client.stdout.read().strip()
        finally:
            proxy.kill()
            proxy.wait()
        print(f"client output: {output[:200]}")
        check_promise(
            output.startswith("error:") or int(output) == ROW_COUNT, f"fetchall() returned {output} of {ROW_COUNT} rows without an error"
        )


run_script(main, depends_on_timing=True)
