"""Cancel requests work, and a connection flood costs only its sender.

A client without a token sends 4,000 cancel requests with wrong keys, and closes each connection at once. A tenant with the same
IP address then cancels its own statement. With --control the 4,000 connections send a TLS request instead.
"""

import socket
import struct
import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit

import psycopg
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from isolation_support import create_tenant

CANCEL_REQUEST_CODE = 80877102
SSL_REQUEST_CODE = 80877103
MAX_CANCEL_SECONDS = 10


def main() -> None:
    with start_cluster() as cluster:
        port = urlsplit(cluster.url).port
        token = create_tenant(cluster, "shop", engine="postgres")
        session = psycopg.connect(host="127.0.0.1", port=port, user="shop~main", password=token, dbname="postgres", autocommit=True)
        session.execute("CREATE TABLE orders AS SELECT generate_series(1, 20) AS id")
        for key in range(4000):
            with socket.create_connection(("127.0.0.1", port)) as connection:
                connection.sendall(
                    struct.pack("!II", 8, SSL_REQUEST_CODE) if IS_CONTROL else struct.pack("!IIII", 16, CANCEL_REQUEST_CODE, 0, key)
                )

        def cancel_statement() -> None:
            with suppress(psycopg.Error):
                session.cancel_safe(timeout=25)

        timer = threading.Timer(0.5, cancel_statement)
        timer.start()
        start_time = time.monotonic()
        try:
            result = session.execute("DELETE FROM orders WHERE pg_sleep(1) IS NOT NULL").statusmessage
        except psycopg.errors.QueryCanceled:
            result = "cancelled"
        duration = time.monotonic() - start_time
        timer.join()
        description = f"a statement that was cancelled after 0.5 s ended with {result!r} after {duration:.1f} s"
        print(description)
        check_promise(result == "cancelled" and duration < MAX_CANCEL_SECONDS, description)


run_script(main, depends_on_timing=True)
