"""A deferred transaction that has read PRAGMA data_version keeps its snapshot.

A client validates its cached balance with the pragma inside a transaction, and writes a value computed from it.
Another client commits in between. The control validates with SELECT instead.
"""

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster
from sqlite_support import HranaStream


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE account (balance)", "INSERT INTO account VALUES (100)")
        validation_sql = "SELECT balance FROM account" if IS_CONTROL else "PRAGMA data_version"
        stream = HranaStream(cluster, "acme")
        cached_version = stream.execute_sql(validation_sql)
        [[cached_balance]] = stream.execute_sql("SELECT balance FROM account")

        stream.execute_sql("BEGIN")
        assert stream.execute_sql(validation_sql) == cached_version
        cluster.execute_sql("acme", "main", "UPDATE account SET balance = balance + 50")
        expected_balance = 150
        try:
            stream.execute_sql("UPDATE account SET balance = ?", cached_balance + 1)
            stream.execute_sql("COMMIT")
            expected_balance += 1
        except SqlError as error:
            assert error.code == "SQLITE_BUSY", error
        [[balance]] = cluster.execute_sql("acme", "main", "SELECT balance FROM account")
        check_promise(balance == expected_balance, f"expected SQLITE_BUSY or balance={expected_balance}, got balance={balance}")


run_script(main)
