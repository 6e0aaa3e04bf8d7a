"""A disconnect stops the running statement, and a vanished client holds the write lock for 10 s.

A client disconnects 2 s into a transaction's UPDATE with one large json_patch.
Another client then writes with a busy timeout of 15 s. --control abandons an endless recursive query instead.
"""

import time
from contextlib import suppress

from harness import IS_CONTROL, SqlError, Violation, run_script, start_cluster

NUMBERS = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {})"
EXPRESSION = f"({NUMBERS.format(-1)} SELECT count(*) FROM n)" if IS_CONTROL else "length(json_patch(a, b))"


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        columns = "json_group_object('a' || i, i) a, json_group_object('b' || i, i) b, 0 result"
        cluster.execute_sql("acme", "main", f"CREATE TABLE t AS {NUMBERS.format(200000)} SELECT {columns} FROM n", "CREATE TABLE other (v)")
        with suppress(TimeoutError, SqlError):
            cluster.execute_sql("acme", "main", "BEGIN IMMEDIATE", f"UPDATE t SET result = {EXPRESSION}", timeout=2)
        start = time.monotonic()
        try:
            cluster.execute_sql("acme", "main", "PRAGMA busy_timeout = 15000", "INSERT INTO other VALUES (1)")
        except SqlError as error:
            raise Violation(f"{time.monotonic() - start:.0f} s after the disconnect, another writer got {error}") from error
        finally:
            cluster.kill_node(cluster.list_nodes("query")[0])


run_script(main, depends_on_timing=True)
