"""A fork during CREATE DATABASE has the copy's files, which no statement can remove.

With the argument `kill`, the owner is killed instead. With --control, the statement completes first.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster, wait_until
from postgres_support import create_branch, create_tenant, run_sql

CREATE_TABLE = "CREATE TABLE items AS SELECT sha512(id::text::bytea) FROM generate_series(1, 200000) AS id"
COPIED_BYTES = 8 << 20


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster, ThreadPoolExecutor(1) as executor:
        create_tenant(cluster, "shop", 18)

        def get_logical_bytes(branch: str, node_index: int) -> int:
            # Creating an unlogged sequence waits for a persist.
            statements = ["DROP DATABASE IF EXISTS clone", "CHECKPOINT", "CREATE UNLOGGED SEQUENCE barrier", "DROP SEQUENCE barrier"]
            run_sql(cluster, "shop", branch, *statements, node_index=node_index)
            return cluster.call_api("GET", f"/v1/tenants/shop/branches/{branch}")["logical_bytes"]

        def get_flushed_bytes() -> int:
            return run_sql(cluster, "shop", "main", "SELECT pg_current_wal_flush_lsn() - '0/0'")[0][0]

        def set_write_quota(bytes_per_second: int) -> None:
            cluster.call_api("PATCH", "/v1/tenants/shop", {"quota": {"write_bytes_per_second": bytes_per_second}})

        run_sql(cluster, "shop", "main", "CREATE DATABASE seed")
        run_sql(cluster, "shop", "main", CREATE_TABLE, dbname="seed")
        initial_bytes, flushed_bytes = get_logical_bytes("main", 0), get_flushed_bytes()
        set_write_quota(2 << 20)
        statement = executor.submit(run_sql, cluster, "shop", "main", "CREATE DATABASE clone TEMPLATE seed STRATEGY wal_log")
        wait_until(lambda: get_flushed_bytes() > flushed_bytes + COPIED_BYTES, 120, "the copy's WAL")
        if IS_CONTROL:
            statement.result()
        branch = "main" if "kill" in ARGUMENTS else "dev"
        if branch == "main":
            cluster.kill_node(cluster.list_nodes("query")[0])
            cluster.url = cluster.query_urls[1]
        else:
            create_branch(cluster, "shop", branch)
        set_write_quota(64 << 20)
        leaked_bytes = get_logical_bytes(branch, 1) - initial_bytes
        check_promise(leaked_bytes < COPIED_BYTES // 2, f"database clone does not exist, but logical_bytes grew by {leaked_bytes}")


run_script(main, depends_on_timing=True)
