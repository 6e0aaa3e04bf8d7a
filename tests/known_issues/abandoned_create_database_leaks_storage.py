"""A client that disconnects near the end of CREATE DATABASE leaves a full copy that no statement can remove.

Arguments: STRATEGY [MAJOR_VERSION]. `file_copy` (default) has a write quota of 4 MiB/s. `wal_log` has the default quotas and a larger
template, and needs a checkpoint of over 0.5 s. With --control, the client stays connected.
"""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster, wait_until
from postgres_support import create_tenant, open_session, run_sql

STRATEGY = ARGUMENTS[0] if ARGUMENTS else "file_copy"
MAJOR_VERSION = int(ARGUMENTS[1]) if len(ARGUMENTS) > 1 else 18
ROW_COUNT = 200_000 if STRATEGY == "file_copy" else 1_000_000
DATABASE_OID = 50_000


def main() -> None:
    with start_cluster() as cluster, ThreadPoolExecutor(1) as executor:
        create_tenant(cluster, "shop", MAJOR_VERSION, quota={"write_bytes_per_second": 4 << 20} if STRATEGY == "file_copy" else {})
        monitor = open_session(cluster, "shop")

        def get_logical_bytes() -> int:
            # Creating an unlogged sequence waits for a persist.
            run_sql(cluster, "shop", "main", "CHECKPOINT", "CREATE UNLOGGED SEQUENCE barrier", "DROP SEQUENCE barrier")
            return cluster.call_api("GET", "/v1/tenants/shop/branches/main")["logical_bytes"]

        monitor.execute("CREATE DATABASE seed")
        run_sql(
            cluster,
            "shop",
            "main",
            f"CREATE TABLE item AS SELECT sha512(g::text::bytea) FROM generate_series(1, {ROW_COUNT}) g",
            dbname="seed",
        )
        initial_bytes = get_logical_bytes()
        session = open_session(cluster, "shop")
        [(pid,)] = session.execute("SELECT pg_backend_pid()")

        def list_wait_events() -> list[str]:
            return [event for (event,) in monitor.execute(f"SELECT wait_event FROM pg_stat_activity WHERE pid = {pid}")]

        statement = executor.submit(session.execute, f"CREATE DATABASE clone TEMPLATE seed STRATEGY {STRATEGY} OID {DATABASE_OID}")
        if STRATEGY == "file_copy":
            time.sleep(2)
        else:
            wait_until(lambda: statement.done() or "CheckpointDone" in list_wait_events(), 120, "the checkpoint")
        if not IS_CONTROL:
            with socket.socket(fileno=os.dup(session.fileno())) as client_socket:
                client_socket.shutdown(socket.SHUT_RDWR)
        statement.exception()
        session.close()
        close_time = time.monotonic()
        wait_until(lambda: not list_wait_events(), 120, "the backend's exit")
        print(f"the backend exited {time.monotonic() - close_time:.1f} s after its session")
        monitor.execute("DROP DATABASE IF EXISTS clone")
        leaked_bytes = get_logical_bytes() - initial_bytes
        try:
            monitor.execute(f"CREATE DATABASE probe OID {DATABASE_OID}")
        except psycopg.Error as error:
            print(error)
        check_promise(leaked_bytes < 1 << 20, f"database clone does not exist, but logical_bytes grew by {leaked_bytes}")


run_script(main, depends_on_timing=True)
