"""`export --force` never replaces a file that has a `-wal`.

An application opens the old file and commits while the export runs. With --control, it does so just before.
"""

import sqlite3
import subprocess
from contextlib import closing

from backup_support import SINGLE_NODES, start_command, start_throttled_link
from harness import IS_CONTROL, check_promise, run_script, start_cluster, wait_until


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster, start_throttled_link(cluster.url, 1_000_000) as slow_url:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql(
            "acme", "main", "CREATE TABLE t AS SELECT 'exported' AS v", "CREATE TABLE padding AS SELECT randomblob(3000000)"
        )
        path = cluster.directory / "copy.db"
        with closing(sqlite3.connect(path)) as connection:
            connection.executescript("PRAGMA journal_mode = wal; CREATE TABLE t AS SELECT 'old file' AS v")

        application = sqlite3.connect(path, isolation_level=None)
        if IS_CONTROL:
            application.execute("UPDATE t SET v = 'old file, updated'")
        export = start_command(cluster, "export", "acme", "main", path, "--force", PAGEFORK_URL=slow_url)
        if not IS_CONTROL:
            wait_until(lambda: any(cluster.directory.glob(".pagefork-export-*")), 30, "the start of the export")
            application.execute("UPDATE t SET v = 'old file, updated'")
        output, _ = export.communicate(timeout=60)
        value = subprocess.run(
            ["sqlite3", path, "SELECT v FROM t"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ).stdout.strip()
        check_promise(
            export.returncode != 0 or value == "exported",
            f"after {output.strip()!r}, a query of the file gave {value!r}; expected 'exported'",
        )


run_script(main, depends_on_timing=True)
