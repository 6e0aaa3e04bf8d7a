"""A transaction that was open at its tenant's deletion commits after the undelete.

The argument `postgres` selects that engine. --control deletes and undeletes the branch instead of the tenant.
"""

from contextlib import suppress

import psycopg
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        engine = (ARGUMENTS or ["sqlite"])[0]
        token = cluster.call_api("POST", "/v1/tenants", {"name": "acme", "engine": engine})["token"]
        url = cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "staging"})["url"]

        def delete_and_undelete() -> None:
            path = "/v1/tenants/acme" + "/branches/staging" * IS_CONTROL
            cluster.call_api("DELETE", path)
            cluster.call_api("POST", path + "/undelete", {})

        def send_pipeline(baton: str | None, *statements: str) -> dict:
            body = {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]}
            return cluster.send_request("POST", "/db/acme/staging/v3/pipeline", body, token=token)[1]

        setup_statements = ["CREATE TABLE orders (id int)", "INSERT INTO orders VALUES (1)", "BEGIN", "DELETE FROM orders"]
        if engine == "sqlite":
            baton = send_pipeline(None, *setup_statements)["baton"]
            delete_and_undelete()
            send_pipeline(baton, "COMMIT")
            [[row_count]] = cluster.execute_sql("acme", "staging", "SELECT count(*) FROM orders")
        else:
            session = psycopg.connect(url, password=token, autocommit=True)
            for sql in setup_statements:
                session.execute(sql)
            delete_and_undelete()
            with suppress(psycopg.Error):
                session.execute("COMMIT")
            [row_count] = psycopg.connect(url, password=token).execute("SELECT count(*) FROM orders").fetchone()
        check_promise(
            row_count == 1, f"a DELETE that was uncommitted at the deletion has reached the undeleted branch: row_count={row_count}"
        )


run_script(main)
