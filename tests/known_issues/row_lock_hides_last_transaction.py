"""After a row lock or ANALYZE, the newest `previous_lsn` of a PostgreSQL branch keeps the last change of rows.

Each transaction with an ID counts as the last writing one. With --control, the SELECT locks no row.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_branch, create_tenant, run_sql


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "shop", 18)
        run_sql(cluster, "shop", "main", "CREATE TABLE accounts AS SELECT 100 AS balance", "UPDATE accounts SET balance = 0")
        run_sql(cluster, "shop", "main", "TABLE accounts" if IS_CONTROL else "TABLE accounts FOR UPDATE")
        entries = cluster.call_api("GET", "/v1/tenants/shop/branches/main/history")["entries"]
        create_branch(cluster, "shop", "undone", lsn=entries[0]["previous_lsn"])
        [(balance,)] = run_sql(cluster, "shop", "undone", "TABLE accounts")
        check_promise(balance == 100, f"expected balance=100 at the newest previous_lsn, got {balance}")


run_script(main)
