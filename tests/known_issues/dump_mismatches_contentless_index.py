"""After the import of a dump, a contentless FTS5 index that is joined on an implicit rowid returns another row.

With --control, the dump preserves rowids.
"""

import subprocess

from harness import IS_CONTROL, check_promise, run_script, start_cluster

SCRIPT = """
CREATE TABLE notes (body);
INSERT INTO notes (rowid, body) VALUES (2, 'banana'), (3, 'cherry');
CREATE VIRTUAL TABLE search USING fts5(body, content='');
INSERT INTO search (rowid, body) SELECT rowid, body FROM notes;
"""


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        dump_path = cluster.directory / "app.sql"
        dump_command = ".dump --preserve-rowids" if IS_CONTROL else ".dump"
        dump_path.write_bytes(subprocess.check_output(["sqlite3", "-bail", ":memory:", SCRIPT, dump_command]))
        cluster.run_command("import", "acme", "main", dump_path)
        sql = "SELECT notes.body FROM search JOIN notes ON notes.rowid = search.rowid WHERE search MATCH 'banana'"
        rows = cluster.execute_sql("acme", "main", sql)
        check_promise(rows == [["banana"]], f"MATCH 'banana' returned {rows}")


run_script(main)
