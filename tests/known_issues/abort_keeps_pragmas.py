"""After an aborted transaction, a stream has the pragmas that it had before it.

The transaction turns CHECK constraints off, and a full database aborts it. The trigger is an earlier temporary table, which
the control leaves out.
"""

from contextlib import suppress

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster
from sqlite_support import HranaStream


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        stream = HranaStream(cluster, "acme")
        if not IS_CONTROL:
            stream.execute_sql("CREATE TEMP TABLE scratch (v)")
        for sql in ("CREATE TABLE t (v CHECK (v <> 0))", "PRAGMA max_page_count = 5", "BEGIN", "PRAGMA ignore_check_constraints = ON"):
            stream.execute_sql(sql)
        with suppress(SqlError):
            stream.execute_sql("INSERT INTO t VALUES (?)", "x" * 100_000)
        stream.execute_sql("ROLLBACK")
        with suppress(SqlError):
            stream.execute_sql("INSERT INTO t VALUES (0)")
        rows = stream.execute_sql("SELECT v FROM t WHERE v = 0")
        check_promise(rows == [], f"expected the CHECK constraint to refuse v=0, got the rows {rows}")


run_script(main)
