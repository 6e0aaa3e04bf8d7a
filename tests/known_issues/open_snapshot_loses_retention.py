"""An open snapshot takes a lease and stays readable.

A transaction at a retained LSN fails midway if retention_seconds is lowered within its first 2 s. The control lowers it after 4 s.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme", "retention_seconds": 64})
        cluster.execute_sql(
            "acme",
            "main",
            "CREATE TABLE t (id INTEGER PRIMARY KEY, version, body)",
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 8000) INSERT INTO t SELECT i, 1, randomblob(3000) FROM n",
        )
        lsn = cluster.call_api("GET", "/v1/tenants/acme/branches/main")["head_lsn"]
        cluster.execute_sql("acme", "main", "UPDATE t SET version = 2, body = randomblob(3000)")
        time.sleep(14)
        baton = None

        def execute_statement(sql: str) -> dict:
            nonlocal baton
            body = {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]}
            response = cluster.call_api("POST", f"/db/acme/main/at/{lsn}/v3/pipeline", body, url=cluster.query_urls[1])
            baton = response["baton"]
            return response["results"][0]

        execute_statement("BEGIN")
        assert execute_statement("SELECT version FROM t WHERE id = 1")["type"] == "ok"
        time.sleep(4 if IS_CONTROL else 0)
        cluster.call_api("PATCH", "/v1/tenants/acme", {"retention_seconds": 1})
        for index in range(1, 50):
            time.sleep(1)
            result = execute_statement(f"SELECT version FROM t WHERE id = {index * 150}")
            check_promise(result["type"] == "ok", f"the open transaction failed after {index} s: {result.get('error')}")
            check_promise(result["response"]["result"]["rows"][0][0]["value"] == "1", f"expected version=1, got {result}")


run_script(main, depends_on_timing=True)
