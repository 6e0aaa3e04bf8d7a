"""Writers of one branch get its lock in arrival order.

Five clients run interactive transactions of 200 ms, so the lock passes through the whole queue in about 1 s.
Twenty workers poll an empty job table with an autocommit UPDATE, and one client inserts a row. With arrival order,
nobody waits for the busy timeout of 5 s. In the control, the workers and that client use BEGIN IMMEDIATE.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from commits_support import HranaStream
from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster

INTERACTIVE_CLIENT_COUNT = 5
WORKER_COUNT = 20
TRANSACTION_SECONDS = 0.2
LOAD_SECONDS = 15


def main() -> None:
    with start_cluster() as cluster, ThreadPoolExecutor(INTERACTIVE_CLIENT_COUNT + WORKER_COUNT + 1) as executor:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE jobs (state)", "CREATE TABLE orders (source)")
        end_time = time.monotonic() + LOAD_SECONDS
        # The request and response times of each interactive BEGIN IMMEDIATE.
        lock_waits: list[tuple[float, float]] = []
        writes: list[tuple[str, str, float, float]] = []

        def run_interactive_transactions() -> None:
            stream = HranaStream(cluster, "acme")
            while (start_time := time.monotonic()) < end_time:
                stream.execute_sql("BEGIN IMMEDIATE")
                lock_waits.append((start_time, time.monotonic()))
                stream.execute_sql("INSERT INTO orders VALUES ('interactive')")
                time.sleep(TRANSACTION_SECONDS)
                stream.execute_sql("COMMIT")

        def repeat_write(sql: str) -> None:
            while (start_time := time.monotonic()) < end_time:
                code = "ok"
                try:
                    cluster.execute_sql("acme", "main", *(["BEGIN IMMEDIATE", sql, "COMMIT"] if IS_CONTROL else [sql]))
                except SqlError as error:
                    code = error.code
                writes.append((sql.split()[0], code, start_time, time.monotonic()))
                time.sleep(0.2)

        futures = [executor.submit(run_interactive_transactions) for _ in range(INTERACTIVE_CLIENT_COUNT)]
        time.sleep(0.5)
        futures += [executor.submit(repeat_write, "UPDATE jobs SET state = 'taken' WHERE state = 'new'") for _ in range(WORKER_COUNT)]
        futures.append(executor.submit(repeat_write, "INSERT INTO orders VALUES ('autocommit')"))
        for future in futures:
            future.result()

        def count_later_grants(start_time: float, response_time: float) -> int:
            return sum(request_time > start_time + 0.1 and grant_time < response_time for request_time, grant_time in lock_waits)

        max_grant_count = max(count_later_grants(*write[2:]) for write in writes)
        max_seconds = max(response_time - start_time for _, _, start_time, response_time in writes)
        for keyword in ("INSERT", "UPDATE"):
            codes = [code for name, code, _, _ in writes if name == keyword]
            print(f"{keyword}: {codes.count('SQLITE_BUSY')} of {len(codes)} got SQLITE_BUSY")
        print(f"longest write: {max_seconds:.1f} s; longest interactive wait: {max(end - start for start, end in lock_waits):.1f} s")
        busy_count = sum(code == "SQLITE_BUSY" for _, code, _, _ in writes)
        # Two passes through the queue are tolerated, because a speculative attempt may run again.
        check_promise(
            max_grant_count <= 2 * INTERACTIVE_CLIENT_COUNT,
            f"{max_grant_count} transactions that arrived later got the lock before a waiting write, "
            f"and {busy_count} of {len(writes)} writes got SQLITE_BUSY",
        )


run_script(main, depends_on_timing=True)
