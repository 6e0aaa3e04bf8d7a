"""PostgreSQL's commits are slowed in an overload, and other tenants are not.

50 PostgreSQL tenants each insert 8 MB and take a checkpoint, all at once, while each log node has 0.08 cores.
A SQLite tenant inserts one row a second. The control sends the same statements to the same log nodes, 4 at a time. Needs about 3 GB of disk space.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from urllib.parse import urlsplit

import psycopg
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from stress_support import count_written_megabytes, create_tenants, limit_cpu, try_statement

TENANT_COUNT = 50
LOG_CORE_FRACTION = 0.08
TIMEOUT_SECONDS = 90
MAX_STALL_SECONDS = 60
INSERT_STATEMENT = """INSERT INTO t SELECT (SELECT string_agg(sha512((row_number * 100 + part_number)::text::bytea), '') FROM generate_series(1, 15) part_number)
FROM generate_series(1, 8000) row_number"""


def main() -> None:
    with start_cluster("--query-nodes", "2", "--memory-budget", "2GiB") as cluster:

        def create_tenant(index: int) -> psycopg.Connection:
            url = cluster.query_urls[index % 2]
            cluster.call_api("POST", "/v1/tenants", {"name": f"loader-{index}", "engine": "postgres"}, url=url)
            connection = psycopg.connect(
                host="127.0.0.1",
                port=urlsplit(url).port,
                user=f"loader-{index}~main",
                password=cluster.admin_token,
                dbname="postgres",
                autocommit=True,
            )
            connection.execute("CREATE TABLE t(b bytea)")
            return connection

        with ThreadPoolExecutor(4) as pool:
            connections = list(pool.map(create_tenant, range(TENANT_COUNT)))
        [quiet_tenant] = create_tenants(cluster, 1)
        semaphore, commit_times, quiet_errors = threading.Semaphore(4 if IS_CONTROL else TENANT_COUNT), [], []

        def run_insert(connection: psycopg.Connection) -> None:
            with semaphore, suppress(psycopg.Error):
                connection.execute(INSERT_STATEMENT)
                commit_times.append(time.monotonic())
                connection.execute("CHECKPOINT")

        query_pids = [node["pid"] for node in cluster.list_nodes("query")]
        initial_megabytes = count_written_megabytes(query_pids)
        with limit_cpu([node["pid"] for node in cluster.list_nodes("log")], LOG_CORE_FRACTION):
            start_time = time.monotonic()
            for connection in connections:
                threading.Thread(target=run_insert, args=[connection], daemon=True).start()
            while len(commit_times) < TENANT_COUNT and time.monotonic() < start_time + TIMEOUT_SECONDS:
                quiet_errors.append(try_statement(cluster, quiet_tenant, "INSERT INTO t(b) VALUES (1)"))
                time.sleep(1)
            times = [start_time, *commit_times, time.monotonic()]
            written_megabytes = count_written_megabytes(query_pids) - initial_megabytes
        stall_seconds = max(later - earlier for earlier, later in itertools.pairwise(times))
        errors = [error for error in quiet_errors if error]
        print(
            f"{len(times) - 2} of {TENANT_COUNT} inserts committed in {times[-1] - start_time:.0f} s, and the query nodes wrote {written_megabytes} MB"
        )
        check_promise(
            stall_seconds < MAX_STALL_SECONDS and not errors,
            f"no insert committed for {stall_seconds:.0f} s, and {len(errors)} of the quiet tenant's {len(quiet_errors)} writes failed: {errors[:1]}",
        )


run_script(main, depends_on_timing=True)
