"""A URL without its trailing slash fails, and a fork's writes never reach its parent.

A job uses @libsql/client with /db/acme/main/job-1, a name that does not exist. --control appends the trailing slash.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from sqlite_support import execute_with_javascript_client


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)")
        url = f"{cluster.url.rstrip('/')}/db/acme/main/job-1" + ("/" if IS_CONTROL else "")
        outcome = execute_with_javascript_client(cluster, url, "DELETE FROM t")
        rows = cluster.execute_sql("acme", "main", "SELECT v FROM t")
        check_promise(rows == [[1]], f"a DELETE for the missing branch main/job-1 {outcome}; expected [[1]] on main, got {rows}")


run_script(main)
