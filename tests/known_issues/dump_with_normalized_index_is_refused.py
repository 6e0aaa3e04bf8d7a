"""A dump with unchanged rowids is refused if an FTS5 index has normalized text that equals another row's.

The application indexes "Straße" as "Strasse". With --control, no other row has that spelling.
"""

import subprocess

from harness import IS_CONTROL, check_promise, run_script, start_cluster

SCRIPT = f"""
CREATE TABLE addresses (id TEXT PRIMARY KEY, street);
CREATE VIRTUAL TABLE search USING fts5(street, content=addresses);
CREATE TRIGGER index_address AFTER INSERT ON addresses BEGIN
    INSERT INTO search (rowid, street) VALUES (new.rowid, replace(new.street, 'ß', 'ss'));
END;
INSERT INTO addresses VALUES ('a', 'Lange Straße'), ('b', 'Alte Lange {"Gasse" if IS_CONTROL else "Strasse"}');
"""


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        dump_path = cluster.directory / "app.sql"
        dump_path.write_bytes(subprocess.check_output(["sqlite3", "-bail", ":memory:", SCRIPT, ".dump"]))
        result = cluster.run_command("import", "acme", "main", dump_path, check=False)
        check_promise(result.returncode == 0, f"a dump with unchanged rowids was refused: {result.stderr}")


run_script(main)
