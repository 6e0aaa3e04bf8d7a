"""An idle query node refuses a request of 9 MB at POST /sql, because it counts each comma inside a string as 96 bytes."""

import json

from applications_support import format_url, run_sql
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import create_postgres_tenant

MAX_REQUEST_BYTES = 16 << 20
ROW_COUNT = 500
DIMENSION_COUNT = 1536


def main() -> None:
    with start_cluster() as cluster:
        create_postgres_tenant(cluster, "shop", 18)
        url = format_url(cluster, "shop~main")
        run_sql(url, "CREATE EXTENSION vector", f"CREATE TABLE documents (embedding vector({DIMENSION_COUNT}))")
        separator = " " if IS_CONTROL else ","
        embedding = f"[{separator.join(['-0.01234567'] * DIMENSION_COUNT)}]"
        rows = ", ".join(f"(replace(${number}, ' ', ',')::vector)" for number in range(1, ROW_COUNT + 1))
        body = json.dumps({"query": f"INSERT INTO documents VALUES {rows}", "params": [embedding] * ROW_COUNT}).encode()
        assert len(body) < MAX_REQUEST_BYTES
        headers = {"Neon-Connection-String": url, "Neon-Raw-Text-Output": "true", "Neon-Array-Mode": "true"}
        status, response = cluster.send_request("POST", "/sql", body, headers=headers | {"Authorization": ""})
        check_promise(status == 200, f"a request with size_bytes={len(body)} got status {status}: {response}")


run_script(main)
