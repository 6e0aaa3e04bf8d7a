"""Revocation applies within 5 s, on open connections too, and every Hrana endpoint refuses a revoked token.

An HTTP client is in a write transaction when its token is revoked, and retries its next statement every 2 s.
With --control it sends nothing more.
"""

import threading
import time
from collections import Counter

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster
from isolation_support import create_tenant, create_token

OBSERVATION_SECONDS = 100


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "acme")
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)")
        token = create_token(cluster, "acme", "write", branch="main")
        baton, statuses, is_stopped = None, Counter(), threading.Event()

        def send_statement(sql: str) -> int:
            nonlocal baton
            body = {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]}
            status, response = cluster.send_request("POST", "/db/acme/main/v3/pipeline", body, token=token["token"])
            baton = response.get("baton", baton)
            return status

        def retry_statement() -> None:
            while not IS_CONTROL and not is_stopped.wait(2):
                statuses[send_statement("INSERT INTO t VALUES (1)")] += 1

        assert send_statement("BEGIN IMMEDIATE") == 200
        cluster.call_api("DELETE", f"/v1/tenants/acme/tokens/{token['id']}")
        new_token = cluster.call_api("POST", "/v1/tenants/acme/tokens/rotate")["token"]
        revoked_at = time.monotonic()
        thread = threading.Thread(target=retry_statement)
        thread.start()
        errors, has_written = Counter(), False
        while not has_written and time.monotonic() - revoked_at < OBSERVATION_SECONDS:
            try:
                cluster.execute_sql("acme", "main", "INSERT INTO t VALUES (2)", token=new_token)
                has_written = True
            except SqlError as error:
                errors[error.code] += 1
        is_stopped.set()
        thread.join()
        description = f"in {time.monotonic() - revoked_at:.0f} s after the revocation, the revoked token got statuses {dict(statuses)}, and the new token's INSERT got {dict(errors)}"
        print(description)
        check_promise(has_written, f"the revoked token still holds the write lock: {description}")


run_script(main, depends_on_timing=True)
