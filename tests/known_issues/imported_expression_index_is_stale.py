"""A file that is "imported and verified" gives right answers.

The file is intact, and comes from an older SQLite (tested with 3.40.1) whose round() differs from the query node's.
Its index on round() is then stale on the branch. With --control, the same database is imported as an SQL dump.
"""

import sqlite3

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster

SCHEMA = """
CREATE TABLE items (id INTEGER PRIMARY KEY, net REAL, gross REAL AS (round(net * 1.1, 2)));
CREATE INDEX items_by_gross ON items (gross);
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 10000) INSERT INTO items (net) SELECT i / 100.0 FROM n;
"""
COUNT_MISSED_ROWS = """SELECT count(*) FROM items AS a NOT INDEXED
    WHERE NOT EXISTS (SELECT 1 FROM items AS b INDEXED BY items_by_gross WHERE b.gross = a.gross AND +b.id = a.id)"""


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        path = cluster.directory / "app.db"
        source = sqlite3.connect(path)
        source.executescript(SCHEMA)
        assert source.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        assert source.execute(COUNT_MISSED_ROWS).fetchall() == [(0,)]
        if IS_CONTROL:
            path = cluster.directory / "app.sql"
            path.write_text("\n".join(source.iterdump()))
        source.close()
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        result = cluster.run_command("import", "acme", "main", path, check=IS_CONTROL)
        if result.returncode or "warning" in result.stderr:
            return
        [[missed_count]] = cluster.execute_sql("acme", "main", COUNT_MISSED_ROWS)
        problems = cluster.execute_sql("acme", "main", "PRAGMA integrity_check(2)")
        check_promise(
            missed_count == 0, f"after {result.stdout.strip()!r}, lookups by gross miss {missed_count} rows; integrity_check: {problems}"
        )


run_script(main)
