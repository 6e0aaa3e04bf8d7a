"""After an aborted transaction, a stream has the pragmas that it had before it.

The transaction turns CHECK constraints off, and a full database aborts it. In the control its node's failure aborts it.
"""

from contextlib import suppress

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster, wait_until
from sqlite_support import HranaStream


def is_aborted(stream: HranaStream) -> bool:
    try:
        stream.execute_sql("SELECT 1")
    except SqlError as error:
        return error.code == "TRANSACTION_ABORTED"
    return False


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        stream = HranaStream(cluster, "acme", url=cluster.query_urls[0])
        for sql in ("CREATE TABLE t (v CHECK (v <> 0))", "PRAGMA max_page_count = 5", "BEGIN", "PRAGMA ignore_check_constraints = ON"):
            stream.execute_sql(sql)
        if IS_CONTROL:
            cluster.kill_node(cluster.list_nodes("query")[0])
            stream.url = cluster.query_urls[1]
        else:
            with suppress(SqlError):
                stream.execute_sql("INSERT INTO t VALUES (?)", "x" * 100_000)
        wait_until(lambda: is_aborted(stream), 20, "the abort")
        stream.execute_sql("ROLLBACK")
        with suppress(SqlError):
            stream.execute_sql("INSERT INTO t VALUES (0)")
        rows = stream.execute_sql("SELECT v FROM t")
        check_promise(rows == [], f"expected the CHECK constraint to refuse v=0, got the rows {rows}")


run_script(main, depends_on_timing=True)
