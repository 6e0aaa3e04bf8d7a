"""An import that a proxy repeats with the same Idempotency-Key reports its first outcome.

The control sends the request once.
"""

import sqlite3

from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        path = cluster.directory / "source.db"
        sqlite3.connect(path).executescript("CREATE TABLE items AS SELECT 1")
        for _ in range(1 if IS_CONTROL else 2):
            status, response = cluster.send_request(
                "PUT", "/v1/tenants/acme/branches/main/database", path.read_bytes(), headers={"Idempotency-Key": "import-1"}
            )
        rows = cluster.execute_sql("acme", "main", "SELECT * FROM items")
        check_promise(status < 300, f"the import applied (rows={rows}), but its last response was {status} {response}")


run_script(main)
