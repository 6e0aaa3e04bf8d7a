"""A `max_connections` below 256 is exact, also during a move.

One query node holds all permitted PostgreSQL sessions, and clients keep trying to log in at another. The tenant then moves.
--control does not move it.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

import psycopg
from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes

MAX_CONNECTIONS = 4
MOVE_COUNT = 3
# Exceeds the interval at which a query node reports its connections.
MOVE_INTERVAL_SECONDS = 2.3


def main() -> None:
    with start_nodes(query_count=2) as cluster:
        tenant = cluster.call_api(
            "POST", "/v1/tenants", {"name": "acme", "engine": "postgres", "quota": {"max_connections": MAX_CONNECTIONS}}
        )

        def open_session(branch: str, url: str) -> psycopg.Connection:
            address = url.removeprefix("http://")
            return psycopg.connect(f"postgresql://acme~{branch}@{address}/postgres", password=tenant["token"], autocommit=True)

        sessions = [open_session("main", cluster.query_urls[0]) for _ in range(MAX_CONNECTIONS)]
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "other"})
        stop_event = Event()

        def repeat_logins() -> None:
            while not stop_event.wait(0.02):
                with suppress(psycopg.OperationalError):
                    sessions.append(open_session("other", cluster.query_urls[1]))

        with ThreadPoolExecutor(MAX_CONNECTIONS) as pool:
            for _ in range(MAX_CONNECTIONS):
                pool.submit(repeat_logins)
            try:
                for _ in range(MOVE_COUNT):
                    time.sleep(MOVE_INTERVAL_SECONDS)
                    if not IS_CONTROL:
                        cluster.call_api("POST", "/v1/tenants/acme/move", {})
                time.sleep(MOVE_INTERVAL_SECONDS)
            finally:
                stop_event.set()
        session_count = sum(session.execute("SELECT 1").fetchone() == (1,) for session in sessions)
        check_promise(session_count <= MAX_CONNECTIONS, f"{session_count} sessions are open with max_connections={MAX_CONNECTIONS}")


run_script(main)
