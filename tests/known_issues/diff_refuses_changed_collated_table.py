"""A diff fails after a change of columns in a WITHOUT ROWID table whose key has an application's collation. With --control, it has NOCASE."""

import sqlite3
from contextlib import closing

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import SINGLE_NODES


def main() -> None:
    with start_cluster(*SINGLE_NODES, "--query-nodes", "1") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.run_command("branch", "create", "acme", "feature")
        collation = "nocase" if IS_CONTROL else "reversed"
        for branch, columns in [("main", "name"), ("feature", "note, name")]:
            path = cluster.directory / f"{branch}.db"
            with closing(sqlite3.connect(path)) as connection:
                connection.create_collation("reversed", lambda left, right: (left < right) - (left > right))
                connection.execute(f"CREATE TABLE users ({columns} COLLATE {collation} PRIMARY KEY) WITHOUT ROWID")
            cluster.run_command("import", "acme", branch, path)
        result = cluster.run_command("branch", "diff", "acme", "feature", "--base", "main", check=False)
        check_promise("application's collation" not in result.stderr, result.stderr.strip())
        result.check_returncode()


run_script(main)
