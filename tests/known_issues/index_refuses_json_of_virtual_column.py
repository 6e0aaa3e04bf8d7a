"""CREATE INDEX is refused for a STORED column without a JSON function that reads a VIRTUAL column with embedded JSON.

With --control, the intermediate column is STORED.
"""

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, SqlError, Violation, run_script, start_cluster


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        kind = "STORED" if IS_CONTROL else "VIRTUAL"
        columns = f"n, a AS (json_object('n', n)) STORED, v AS (json_array(a)) {kind}, c AS (lower(v)) STORED"
        cluster.execute_sql("acme", "main", f"CREATE TABLE t ({columns})", "INSERT INTO t (n) VALUES (5)", "UPDATE t SET n = n")
        try:
            cluster.execute_sql("acme", "main", "CREATE INDEX by_c ON t (c)")
        except SqlError as error:
            raise Violation(str(error)) from error


run_script(main)
