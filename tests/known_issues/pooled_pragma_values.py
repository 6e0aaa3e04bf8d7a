"""A session's pragma values do not depend on the pooled connection that serves it.

1. max_page_count = 10 must still apply after the session moves to a node on which a larger fork set the same value.
2. pragma_data_version must change after another session's commit.
The control's fork sets no pragma, and it reads PRAGMA data_version.
"""

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster
from sqlite_support import HranaStream


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)")
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "large"})
        cluster.execute_sql("acme", "large", "INSERT INTO t VALUES (zeroblob(1000000))")
        if not IS_CONTROL:
            cluster.execute_sql("acme", "large", "PRAGMA max_page_count = 10", "SELECT 1 FROM t", url=cluster.query_urls[0])
        problems = []
        stream = HranaStream(cluster, "acme", url=cluster.query_urls[1])
        stream.execute_sql("PRAGMA max_page_count = 10")
        stream.url = cluster.query_urls[0]
        try:
            stream.execute_sql("INSERT INTO t VALUES (zeroblob(500000))")
            problems.append(f"expected SQLITE_FULL at 10 pages, but max_page_count is {stream.execute_sql('PRAGMA max_page_count')}")
        except SqlError as error:
            assert error.code == "SQLITE_FULL", error

        version_sql = "PRAGMA data_version" if IS_CONTROL else "SELECT * FROM pragma_data_version"
        stream = HranaStream(cluster, "acme")
        stream.execute_sql("SELECT 1 FROM t")
        version = stream.execute_sql(version_sql)
        cluster.execute_sql("acme", "main", "INSERT INTO t VALUES (1)")
        if stream.execute_sql(version_sql) == version:
            problems.append(f"{version_sql} stayed {version} after another session's commit")
        check_promise(not problems, "; ".join(problems))


run_script(main)
