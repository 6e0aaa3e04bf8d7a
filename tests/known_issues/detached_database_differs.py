"""A PostgreSQL `branch create --detach` succeeds with other rows or objects than its parent's, or fails on a valid parent.

The control makes an ordinary fork.
"""

from connectors_support import SINGLE_NODES, execute_postgres
from harness import IS_CONTROL, check_promise, run_script, start_cluster

# The parent's statements, and a query whose result must be equal on both branches.
CASES = [
    ("CREATE TABLE posts AS SELECT ARRAY[NULL, 'a'] AS tags; ALTER DATABASE postgres SET array_nulls = off", "SELECT tags[1] FROM posts"),
    ("DROP SCHEMA public", "SELECT to_regnamespace('public')::text"),
    ("CREATE EXTENSION hstore VERSION '1.4'", "SELECT extversion FROM pg_extension WHERE extname = 'hstore'"),
    ("CREATE DATABASE fixtures IS_TEMPLATE true", "SELECT datistemplate FROM pg_database WHERE datname = 'fixtures'"),
    ("CREATE DATABASE fixtures ALLOW_CONNECTIONS false", "SELECT datallowconn FROM pg_database WHERE datname = 'fixtures'"),
]


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.run_command("tenant", "create", "shop", "--engine", "postgres")
        differences = []
        for index, (statements, query) in enumerate(CASES):
            source, target = f"source{index}", f"copy{index}"
            cluster.run_command("branch", "create", "shop", source)
            execute_postgres(cluster, "shop", source, statements)
            result = cluster.run_command(
                "branch", "create", "shop", target, "--parent", source, *([] if IS_CONTROL else ["--detach"]), check=False
            )
            if result.returncode:
                differences.append(f"{statements}: {result.stderr.splitlines()[-1]}")
                continue
            expected_rows, rows = (execute_postgres(cluster, "shop", branch, query) for branch in (source, target))
            if rows != expected_rows:
                differences.append(f"{statements}: {query} returns {rows}, expected {expected_rows}")
        check_promise(not differences, "\n".join(differences))


run_script(main)
