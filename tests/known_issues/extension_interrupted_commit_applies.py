"""In SQLite 3.39, a COMMIT after a failed RELEASE gets SQLITE_INTERRUPT, but commits the writes since that failure.

With --control, ROLLBACK replaces COMMIT.
"""

import subprocess

from harness import EXTENSION, IS_CONTROL, check_promise, run_script, start_cluster
from sqlite_support import format_branch_uri

SHELL_PATH = "/opt/pagefork-known-issues/sqlite/bin/sqlite3"


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme", "quota": {"max_storage_bytes": 300_000}})
        cluster.execute_sql("acme", "main", "CREATE TABLE orders AS VALUES (1), (2), (3)")
        commands = [
            f".load '{EXTENSION}'",
            f".open {format_branch_uri(cluster, 'acme')}",
            "SAVEPOINT batch;",
            "INSERT INTO orders VALUES (randomblob(1000000));",
            "RELEASE batch;",
            "DELETE FROM orders;",
            "ROLLBACK;" if IS_CONTROL else "COMMIT;",
        ]
        result = subprocess.run([SHELL_PATH], input="\n".join(commands), capture_output=True, text=True, check=False)
        if "database or disk is full" not in result.stderr:
            raise RuntimeError(f"expected SQLITE_FULL from RELEASE: {result.stderr}")
        rows = cluster.execute_sql("acme", "main", "SELECT * FROM orders")
        check_promise(rows == [[1], [2], [3]], f"half of the transaction committed: orders has {rows}")


run_script(main)
