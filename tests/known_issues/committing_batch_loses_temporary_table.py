"""A temporary table that hides a permanent one is refused if its stream closes at once.

A batch creates such a table and closes its stream, so the client's next DELETE reaches the permanent table. The trigger is a write to
the branch in that batch, which the control leaves out.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE events (v)", "CREATE TABLE t AS SELECT 1 AS v")
        statements = ["BEGIN", "SELECT 1" if IS_CONTROL else "INSERT INTO events VALUES (1)", "CREATE TABLE temp.t (v)", "COMMIT"]
        requests = [{"type": "batch", "batch": {"steps": [{"stmt": {"sql": sql}} for sql in statements]}}, {"type": "close"}]
        response = cluster.call_api("POST", "/db/acme/main/v3/pipeline", {"requests": requests})
        if not any(response["results"][0]["response"]["result"]["step_errors"]):
            cluster.execute_sql("acme", "main", "DELETE FROM t")
        rows = cluster.execute_sql("acme", "main", "SELECT v FROM main.t")
        check_promise(rows == [[1]], f"expected the permanent table to keep its row, got {rows}")


run_script(main)
