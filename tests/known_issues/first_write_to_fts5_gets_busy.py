"""A deferred transaction whose first access is a write waits, and starts at the new head.

Python libsql inserts into an FTS5 table while another writer has the lock for 1 s. The control uses an ordinary table.
"""

import multiprocessing
import time

import libsql
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from sqlite_support import HranaStream


def commit_after_delay(stream: HranaStream) -> None:
    time.sleep(1)
    stream.execute_sql("COMMIT")


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)" if IS_CONTROL else "CREATE VIRTUAL TABLE t USING fts5(v)")
        writer = HranaStream(cluster, "acme")
        writer.execute_sql("BEGIN")
        writer.execute_sql("INSERT INTO t VALUES ('first')")
        # A separate process, because libsql may hold the GIL during a request.
        multiprocessing.get_context("fork").Process(target=commit_after_delay, args=[writer], daemon=True).start()
        connection = libsql.connect(f"{cluster.url}/db/acme/main/", auth_token=cluster.admin_token)
        try:
            connection.execute("INSERT INTO t VALUES ('second')")
            connection.commit()
        except ValueError as error:
            check_promise(False, f"expected the INSERT to wait and succeed, got {error}")


run_script(main, depends_on_timing=True)
