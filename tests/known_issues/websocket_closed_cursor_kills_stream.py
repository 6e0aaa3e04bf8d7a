"""Closing a query's cursor keeps its transaction, or aborts it until ROLLBACK.

The client reads two entries and closes the cursor while the query searches for its next row. In the control the query
keeps producing rows.
"""

import json
from typing import Any

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from websockets.sync.client import connect

QUERY = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 100000000) SELECT i FROM n"


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)")
        with connect(f"{cluster.url.replace('http', 'ws')}/db/acme/main/", subprotocols=["hrana3"]) as socket:

            def send_request(request_type: str, **fields: Any) -> dict[str, Any]:
                socket.send(json.dumps({"type": "request", "request_id": 1, "request": {"type": request_type, "stream_id": 1, **fields}}))
                return json.loads(socket.recv(60))

            def get_error_code(sql: str) -> str | None:
                return send_request("execute", stmt={"sql": sql}).get("error", {}).get("code")

            socket.send(json.dumps({"type": "hello", "jwt": cluster.admin_token}))
            socket.recv(60)
            send_request("open_stream")
            assert [get_error_code("BEGIN"), get_error_code("INSERT INTO t VALUES (1)")] == [None, None]
            sql = QUERY if IS_CONTROL else f"{QUERY} WHERE i < 1500"
            send_request("open_cursor", cursor_id=1, batch={"steps": [{"stmt": {"sql": sql}}]})
            send_request("fetch_cursor", cursor_id=1, max_count=2)
            send_request("close_cursor", cursor_id=1)

            is_autocommit = send_request("get_autocommit")["response"]["is_autocommit"]
            error_codes = [get_error_code("ROLLBACK"), get_error_code("SELECT 1")]
            check_promise(
                not is_autocommit and error_codes == [None, None],
                f"expected is_autocommit=False and a usable stream after ROLLBACK, got is_autocommit={is_autocommit} and {error_codes}",
            )


run_script(main)
