"""A SQLite `branch diff` fails if a compared leaf has an unchanged row of 30 MB, although a row can have 64 MiB.

In the control that row has 1 MB.
"""

from connectors_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster

BLOB_BYTES = 1_000_000 if IS_CONTROL else 30_000_000


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.run_command("tenant", "create", "acme")
        cluster.execute_sql("acme", "main", "CREATE TABLE files (body BLOB)", f"INSERT INTO files VALUES (zeroblob({BLOB_BYTES}))")
        cluster.run_command("branch", "create", "acme", "feature")
        cluster.execute_sql("acme", "feature", "INSERT INTO files VALUES (x'01')")
        result = cluster.run_command("branch", "diff", "acme", "feature", check=False)
        check_promise(
            "1 inserted, 0 updated, 0 deleted" in result.stdout, f"the diff exits with {result.returncode}: {result.stderr.strip()}"
        )


run_script(main)
