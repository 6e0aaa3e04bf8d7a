"""A transaction whose `ROLLBACK TO` was refused does not commit the writes since the savepoint.

Other queries exhaust the tenant's CPU quota, which refuses the whole HTTP request. The trigger is an earlier temporary table, which
the control leaves out.
"""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster
from sqlite_support import HranaStream
from workflows_support import create_slow_query

MAX_QUERY_COUNT = 200


def main() -> None:
    with start_cluster("--query-nodes", "1") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        slow_query = create_slow_query(cluster, 0.3)
        is_over_quota = threading.Event()

        def run_slow_query() -> None:
            try:
                cluster.execute_sql("acme", "main", slow_query)
            except SqlError as error:
                if error.code == "quota_exceeded":
                    is_over_quota.set()

        stream = HranaStream(cluster, "acme")
        if not IS_CONTROL:
            stream.execute_sql("CREATE TEMP TABLE scratch (v)")
        for sql in ("CREATE TABLE t (v)", "BEGIN", "SAVEPOINT nested", "INSERT INTO t VALUES (1)"):
            stream.execute_sql(sql)
        cluster.call_api("PATCH", "/v1/tenants/acme", {"quota": {"sql_cpu_millis_per_second": 20}})
        with ThreadPoolExecutor(MAX_QUERY_COUNT) as executor:
            for _ in range(MAX_QUERY_COUNT):
                executor.submit(run_slow_query)
                if is_over_quota.wait(0.001):
                    break
            with suppress(SqlError):
                stream.execute_sql("ROLLBACK TO nested")
            cluster.call_api("PATCH", "/v1/tenants/acme", {"quota": {"sql_cpu_millis_per_second": 16_000}})
            with suppress(SqlError):
                stream.execute_sql("COMMIT")
        assert is_over_quota.is_set(), f"the CPU quota refused none of {MAX_QUERY_COUNT} queries"
        rows = cluster.execute_sql("acme", "main", "SELECT v FROM t")
        check_promise(rows == [], f"expected no rows after ROLLBACK TO and COMMIT, got {rows}")


run_script(main, depends_on_timing=True)
