"""After the import of a dump, MATCH returns another row if a partial FTS5 index refers to a row with a superset of its terms.

With --control, no row is deleted.
"""

import subprocess

from harness import IS_CONTROL, check_promise, run_script, start_cluster

SCRIPT = f"""
CREATE TABLE notes (name TEXT PRIMARY KEY, body, is_published);
INSERT INTO notes VALUES ('a', 'apple', 0), ('b', 'annual report', 1), ('c', 'annual report, private draft', 0);
DELETE FROM notes WHERE name = 'a' AND NOT {IS_CONTROL};
CREATE VIRTUAL TABLE search USING fts5(body, content=notes);
INSERT INTO search (rowid, body) SELECT rowid, body FROM notes WHERE is_published;
"""


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        dump_path = cluster.directory / "app.sql"
        dump_path.write_bytes(subprocess.check_output(["sqlite3", "-bail", ":memory:", SCRIPT, ".dump"]))
        result = cluster.run_command("import", "acme", "main", dump_path, check=False)
        if result.returncode and "--preserve-rowids" in result.stderr:
            return
        rows = cluster.execute_sql("acme", "main", "SELECT body FROM search WHERE search MATCH 'report'")
        check_promise(rows == [["annual report"]], f"MATCH 'report' returned {rows}")


run_script(main)
