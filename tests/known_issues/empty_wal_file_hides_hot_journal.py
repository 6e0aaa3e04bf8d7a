"""An import stores what SQLite would read from a file with a hot journal.

A writer dies in a transaction, and an empty `-wal` file, which SQLite ignores, is beside its database.
With --control, there is no `-wal` file.
"""

import sqlite3
import subprocess
import sys
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_script, start_cluster

WRITER_PROGRAM = """
import os, sqlite3, sys
connection = sqlite3.connect(sys.argv[1])
connection.executescript('''PRAGMA cache_size = 5;
    CREATE TABLE t AS WITH RECURSIVE n(value) AS (SELECT 1 UNION ALL SELECT 1 FROM n LIMIT 2000) SELECT value, randomblob(200) FROM n;
    BEGIN; UPDATE t SET value = 0''')
os._exit(0)
"""


def main() -> None:
    with start_cluster("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        path = cluster.directory / "app.db"
        subprocess.run([sys.executable, "-c", WRITER_PROGRAM, path], check=True)
        if not IS_CONTROL:
            Path(f"{path}-wal").touch()
        cluster.run_command("import", "acme", "main", path)
        [[total]] = cluster.execute_sql("acme", "main", "SELECT sum(value) FROM t")
        [[expected_total]] = sqlite3.connect(path).execute("SELECT sum(value) FROM t")
        check_promise(total == expected_total, f"the import stored uncommitted rows: the sum is {total}, and SQLite reads {expected_total}")


run_script(main)
