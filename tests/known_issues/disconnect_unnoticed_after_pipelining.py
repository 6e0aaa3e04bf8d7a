"""A disconnect stops the running statement and rolls back its transaction.

A client sends an endless INSERT, pipelines a second HTTP request behind it, and closes its connection. With the argument
`newline` it sends only a stray CRLF after the body. With --control it sends nothing after the body.
"""

import json
import socket
import time
from collections import Counter
from urllib.parse import urlsplit

from harness import ARGUMENTS, IS_CONTROL, SqlError, check_promise, run_script, start_cluster
from isolation_support import create_tenant

OBSERVATION_SECONDS = 130
ENDLESS_WRITE = "INSERT INTO t WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT i FROM n WHERE i < 0"


def main() -> None:
    with start_cluster() as cluster:
        token = create_tenant(cluster, "acme", quota={"sql_cpu_millis_per_second": 300})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)")
        address = urlsplit(cluster.url)

        def encode_request(sql: str) -> str:
            body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]})
            return f"POST /db/acme/main/v3/pipeline HTTP/1.1\r\nHost: {address.netloc}\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n{body}"

        suffix = "" if IS_CONTROL else "\r\n" if "newline" in ARGUMENTS else encode_request("SELECT 1")
        with socket.create_connection((address.hostname, address.port)) as connection:
            connection.sendall((encode_request(ENDLESS_WRITE) + suffix).encode())
            time.sleep(2)
        closed_at = time.monotonic()
        errors, has_written = Counter(), False
        while not has_written and time.monotonic() - closed_at < OBSERVATION_SECONDS:
            try:
                cluster.execute_sql("acme", "main", "INSERT INTO t VALUES (1)")
                has_written = True
            except SqlError as error:
                errors[error.code] += 1
                time.sleep(0.5)
        check_promise(
            has_written,
            f"{OBSERVATION_SECONDS} s after its client disconnected, the statement still holds the write lock; other writers got {dict(errors)}",
        )


run_script(main, depends_on_timing=True)
