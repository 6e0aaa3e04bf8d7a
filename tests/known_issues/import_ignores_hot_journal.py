"""An import ignores a hot journal if the interrupted transaction has written a WAL-mode header. Needs cc and sqlite3."""

import os
import sqlite3
import subprocess

from harness import IS_CONTROL, check_promise, run_script, start_cluster

QUERY = "SELECT version, count(*) FROM items GROUP BY 1"
ROWS = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100) SELECT '{}' AS version, zeroblob(3000) AS body FROM n"


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        path, source_path = cluster.directory / "app.db", cluster.directory / "source.db"
        for file_path, version, journal_mode in [(path, "old", "delete"), (source_path, "new", "delete" if IS_CONTROL else "wal")]:
            connection = sqlite3.connect(file_path)
            connection.executescript(f"PRAGMA journal_mode = {journal_mode}; CREATE TABLE items AS {ROWS.format(version)}")
            connection.close()
        # The shell exits where SQLite would commit by deleting its journal.
        library_path = cluster.directory / "crash.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-x", "c", "-o", library_path, "-"],
            input=b"void _exit(int); int unlink(const char *path) { _exit(9); }",
            check=True,
        )
        subprocess.run(["sqlite3", source_path, f".backup {path}"], env=os.environ | {"LD_PRELOAD": str(library_path)})
        assert (cluster.directory / "app.db-journal").exists()
        cluster.run_command("import", "acme", "main", path)
        rows, expected_rows = cluster.execute_sql("acme", "main", QUERY), [list(row) for row in sqlite3.connect(path).execute(QUERY)]
        check_promise(rows == expected_rows, f"the import has {rows}, and SQLite reads {expected_rows}")


run_script(main)
