"""A stream stays usable after its client closes the cursor of an autocommit write.

The stream has a temporary table, or with the argument `deferral` has set `defer_foreign_keys`. It closes the cursor of an INSERT
that waits 2 s for another writer. The control fetches the cursor's entries before it closes it.
"""

import json
import time

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster
from websockets.sync.client import connect


def main() -> None:
    with start_cluster() as cluster:
        token = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        cluster.execute_sql("acme", "main", "CREATE TABLE items (id)")
        with connect(f"{cluster.url.replace('http', 'ws')}/db/acme/main/", subprotocols=["hrana3"]) as socket:

            def send_request(request_type: str, stream_id: int = 1, **fields) -> dict:
                socket.send(
                    json.dumps({"type": "request", "request_id": 0, "request": {"type": request_type, "stream_id": stream_id, **fields}})
                )
                return json.loads(socket.recv(60))

            def execute_sql(sql: str, stream_id: int = 1) -> str | None:
                return send_request("execute", stream_id, stmt={"sql": sql}).get("error", {}).get("code")

            socket.send(json.dumps({"type": "hello", "jwt": token}))
            socket.recv(60)
            send_request("open_stream", 1)
            send_request("open_stream", 2)
            assert not execute_sql("PRAGMA defer_foreign_keys = ON" if "deferral" in ARGUMENTS else "CREATE TEMP TABLE staged (id)")
            assert not execute_sql("BEGIN IMMEDIATE", 2)
            send_request("open_cursor", cursor_id=1, batch={"steps": [{"stmt": {"sql": "INSERT INTO items VALUES (1)"}}]})
            time.sleep(0.1)
            if not IS_CONTROL:
                send_request("close_cursor", cursor_id=1)
            time.sleep(2)
            assert not execute_sql("ROLLBACK", 2)
            if IS_CONTROL:
                send_request("fetch_cursor", cursor_id=1, max_count=10)
                send_request("close_cursor", cursor_id=1)
            error_codes = [execute_sql(sql) for sql in ("SELECT 1", "ROLLBACK", "SELECT count(*) FROM items")]
        print(f"row_count={cluster.execute_sql('acme', 'main', 'SELECT count(*) FROM items')}")
        check_promise(error_codes[-1] is None, f"SELECT, ROLLBACK and SELECT failed with {error_codes}")


run_script(main, depends_on_timing=True)
