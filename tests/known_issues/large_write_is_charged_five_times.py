"""One write counts once in a tenant's usage and write quota.

A client inserts 10 MB in autocommit mode, while another inserts a small row every 20 ms. In the control, the large
insert is inside BEGIN IMMEDIATE.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster

ROW_BYTES = 10_000_000


def main() -> None:
    with start_cluster() as cluster, ThreadPoolExecutor() as executor:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE files (content)", "CREATE TABLE events (name)")
        stop_event, errors = threading.Event(), []

        def run_statements(*statements: str) -> None:
            try:
                cluster.execute_sql("acme", "main", *statements)
            except SqlError as error:
                errors.append(f"{statements[0][:20]}: {error}")

        def insert_events() -> None:
            while not stop_event.wait(0.02):
                run_statements("INSERT INTO events VALUES ('click')")

        writer = executor.submit(insert_events)
        time.sleep(0.5)
        sql, start_time = f"INSERT INTO files VALUES (randomblob({ROW_BYTES}))", time.monotonic()
        run_statements(*(["BEGIN IMMEDIATE", sql, "COMMIT"] if IS_CONTROL else [sql]))
        insert_seconds = time.monotonic() - start_time
        stop_event.set()
        writer.result()

        usage = cluster.call_api("GET", "/v1/tenants/acme/usage")
        summary = f"an insert of {ROW_BYTES} bytes took {insert_seconds:.1f} s and left written_bytes={usage['written_bytes']}, storage_bytes={usage['storage_bytes']}"
        print(summary)
        check_promise(not errors, f"{len(errors)} writes failed: {errors[-1:]}")
        check_promise(usage["written_bytes"] < 1.5 * ROW_BYTES, summary)


run_script(main)
