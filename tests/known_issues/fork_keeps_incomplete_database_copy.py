"""A fork during CREATE DATABASE keeps the copy's files, which count against the quota although no statement can remove them.

A write quota slows the statement. --control forks after its end.
"""

from concurrent.futures import ThreadPoolExecutor

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster, wait_until
from postgres_support import create_branch, create_tenant, open_session, run_sql

CREATE_TABLE = "CREATE TABLE items AS SELECT sha512(id::text::bytea) FROM generate_series(1, 200000) AS id"
FLUSHED_BYTES_QUERY = "SELECT pg_current_wal_flush_lsn() - '0/0'"
COPIED_BYTES = 8 << 20


def measure_logical_bytes(cluster: Cluster, branch: str) -> int:
    statements = ["DROP DATABASE IF EXISTS clone", "CHECKPOINT", "SET pagefork.debug_persist_files = on"]
    run_sql(cluster, "shop", branch, *statements)
    return cluster.call_api("GET", f"/v1/tenants/shop/branches/{branch}")["logical_bytes"]


def set_write_quota(cluster: Cluster, bytes_per_second: int) -> None:
    cluster.call_api("PATCH", "/v1/tenants/shop", {"quota": {"write_bytes_per_second": bytes_per_second}})


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster, ThreadPoolExecutor(1) as executor:
        create_tenant(cluster, "shop", 18)
        run_sql(cluster, "shop", "main", "CREATE DATABASE seed")
        run_sql(cluster, "shop", "main", CREATE_TABLE, dbname="seed")
        initial_bytes = measure_logical_bytes(cluster, "main")
        with open_session(cluster, "shop") as session:
            [(flushed_bytes,)] = session.execute(FLUSHED_BYTES_QUERY)
            set_write_quota(cluster, 1 << 20)
            statement = executor.submit(run_sql, cluster, "shop", "main", "CREATE DATABASE clone TEMPLATE seed STRATEGY wal_log")
            wait_until(lambda: session.execute(FLUSHED_BYTES_QUERY).fetchone()[0] > flushed_bytes + COPIED_BYTES, 120, "the copy's WAL")
        if IS_CONTROL:
            statement.result()
        create_branch(cluster, "shop", "dev")
        set_write_quota(cluster, 64 << 20)
        leaked_bytes = measure_logical_bytes(cluster, "dev") - initial_bytes
        check_promise(leaked_bytes < COPIED_BYTES // 2, f"database clone does not exist, but logical_bytes grew by {leaked_bytes}")


run_script(main)
