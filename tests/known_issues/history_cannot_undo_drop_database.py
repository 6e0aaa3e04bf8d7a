"""No `previous_lsn` of the history undoes a DROP DATABASE exactly.

The newest one has an invalid database. That of the `schema_change` lacks the commits that were acknowledged while the statement
waited for the database's last session. The control drops the table instead, and waits for that session's lock.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import ARGUMENTS, IS_CONTROL, Cluster, check_promise, run_script, start_cluster
from postgres_support import create_branch
from reports_support import SINGLE_NODES, create_postgres_tenant, open_session, run_sql

ROW_COUNT = 10


def count_rows_at(cluster: Cluster, branch: str, lsn: int) -> int | str:
    """Returns the error's message if the database refuses the login."""
    create_branch(cluster, "shop", branch, lsn=lsn)
    try:
        return run_sql(cluster, "shop", branch, "SELECT count(*) FROM orders", database="sales")[0][0]
    except psycopg.OperationalError as error:
        return str(error).partition("FATAL:")[2].splitlines()[0].strip()


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster, ThreadPoolExecutor() as executor:
        create_postgres_tenant(cluster, "shop", 15 if "15" in ARGUMENTS else 18)
        run_sql(cluster, "shop", "main", "CREATE DATABASE sales")
        with open_session(cluster, "shop", "main", "sales") as session:
            session.execute("CREATE TABLE orders (id integer); SELECT pg_advisory_lock(1)")
            if IS_CONTROL:
                drop = executor.submit(run_sql, cluster, "shop", "main", "SELECT pg_advisory_lock(1); DROP TABLE orders", database="sales")
            else:
                drop = executor.submit(run_sql, cluster, "shop", "main", "DROP DATABASE sales")
            time.sleep(1)
            for order_id in range(ROW_COUNT):
                session.execute("INSERT INTO orders VALUES (%s)", [order_id])
        drop.result()

        entries = cluster.call_api("GET", "/v1/tenants/shop/branches/main/history")["entries"]
        schema_change = next(entry for entry in entries if entry["event"] == "schema_change")
        results = [
            count_rows_at(cluster, branch, entry["previous_lsn"]) for branch, entry in (("newest", entries[0]), ("schema", schema_change))
        ]
        check_promise(
            results == [ROW_COUNT] * 2,
            f"expected {ROW_COUNT} acknowledged rows; the newest previous_lsn gives {results[0]!r}, and that of the schema_change {results[1]!r}",
        )


run_script(main)
