"""A new fork accepts unlogged rows far beyond the storage quota, and its idle stop loses them all.

Either SQLSTATE 53100 for the load or the survival of its rows is accepted. With --control, the load fits the quota.
"""

import time

import psycopg
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_branch, create_tenant, open_session, retry_sql

ROW_COUNT = 5_000 if IS_CONTROL else 90_000
RANDOM_BYTES_SQL = "(SELECT string_agg(sha512(int8send(id * 24 + part)), '') FROM generate_series(1, 24) AS part)"


def main() -> None:
    with start_cluster("--postgres-idle-timeout-seconds", "2") as cluster:
        create_tenant(cluster, "shop", 18, quota={"max_storage_bytes": 20 << 20})
        create_branch(cluster, "shop", "staging")
        expected_counts = (1, ROW_COUNT)
        with open_session(cluster, "shop", "staging") as session:
            session.execute("CREATE UNLOGGED TABLE carts AS SELECT 1 AS id; CREATE UNLOGGED TABLE uploads (payload bytea)")
            try:
                session.execute(f"INSERT INTO uploads SELECT {RANDOM_BYTES_SQL} FROM generate_series(1, {ROW_COUNT}) AS id")
            except psycopg.errors.DiskFull:
                expected_counts = (1, 0)
        time.sleep(5)
        start_time = time.monotonic()
        statement = "SELECT (SELECT count(*) FROM carts), (SELECT count(*) FROM uploads)"
        [counts] = retry_sql(cluster, "shop", "staging", statement, connect_timeout=400)
        delay_seconds = time.monotonic() - start_time
    check_promise(
        counts == expected_counts, f"expected {expected_counts} rows after the idle stop, got {counts} after {delay_seconds:.0f} s"
    )


run_script(main, depends_on_timing=True)
