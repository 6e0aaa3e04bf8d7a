"""A `ROLLBACK TO` that a limit fails aborts its transaction.

Python's libsql debits an account after a savepoint. Slow uploads of the same tenant then fill its request memory, so the node
refuses the `ROLLBACK TO`. The program treats that like any other failure of the nested block, and commits the outer transaction.
With --control, there are no uploads.
"""

import socket
import time
from contextlib import ExitStack, suppress
from urllib.parse import urlsplit

import libsql
from backup_support import SINGLE_NODES
from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster
from query_node_support import try_sqlite_query


def start_slow_uploads(cluster: Cluster, token: str, connections: ExitStack) -> None:
    """Sends all but the last byte of requests of decreasing size, until the node refuses a small request."""
    address = urlsplit(cluster.url)
    for body_bytes in [8 << 20] * 10 + [size for shift in range(22, 9, -1) for size in [1 << shift] * 2]:
        connection = connections.enter_context(socket.create_connection((address.hostname, address.port), timeout=5))
        header = f"POST /db/acme/main/v3/pipeline HTTP/1.1\r\nHost: {address.netloc}\r\nAuthorization: Bearer {token}\r\nContent-Length: {body_bytes}\r\n\r\n"
        with suppress(OSError):
            connection.sendall(header.encode() + b'{"requests": []'.ljust(body_bytes - 1))
        time.sleep(0.05)
        if isinstance(try_sqlite_query(cluster, "acme", "main", "SELECT 1", token=token), str):
            return
    raise RuntimeError("the uploads did not fill the tenant's request memory")


def main() -> None:
    with start_cluster(*SINGLE_NODES, "--memory-budget", "512MiB") as cluster:
        token = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        cluster.execute_sql("acme", "main", "CREATE TABLE accounts AS SELECT 100 AS balance", "CREATE TABLE attempts (note)")
        connection = libsql.connect(cluster.call_api("GET", "/v1/tenants/acme/branches/main")["url"], auth_token=token)
        connection.execute("INSERT INTO attempts VALUES ('transfer')")
        connection.execute("SAVEPOINT transfer")
        connection.execute("UPDATE accounts SET balance = balance - 30")
        with ExitStack() as uploads:
            if not IS_CONTROL:
                start_slow_uploads(cluster, token, uploads)
            try:
                connection.execute("ROLLBACK TO transfer")
            except ValueError as error:
                print(f"ROLLBACK TO failed: {error}")
        time.sleep(0.5)
        try:
            connection.commit()
        except ValueError as error:
            print(f"COMMIT failed: {error}")
        rows = cluster.execute_sql("acme", "main", "SELECT balance FROM accounts")
        check_promise(rows == [[100]], f"COMMIT stored the write that ROLLBACK TO should have undone: balance is {rows}, expected 100")


run_script(main)
