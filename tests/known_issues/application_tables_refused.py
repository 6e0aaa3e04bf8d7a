"""Tables that need a collation or a function of the application import.

With --control, only the file with the collation is imported.
"""

import sqlite3
from contextlib import closing

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        with closing(sqlite3.connect(cluster.directory / "collation.db")) as connection:
            connection.create_collation("LOCALIZED", lambda left, right: (left > right) - (left < right))
            connection.executescript("CREATE TABLE contacts (name COLLATE LOCALIZED); INSERT INTO contacts VALUES ('Ada')")
            (cluster.directory / "collation.sql").write_text("\n".join(connection.iterdump()))
        with closing(sqlite3.connect(cluster.directory / "fts4.db")) as connection:
            connection.create_function("convert", 1, lambda value: value)
            connection.executescript(
                "CREATE VIRTUAL TABLE notes USING fts4(body, compress=convert, uncompress=convert); INSERT INTO notes VALUES ('a b')"
            )
        errors = []
        for name in ["collation.db"] if IS_CONTROL else ["collation.sql", "fts4.db"]:
            cluster.call_api("POST", "/v1/tenants", {"name": name})
            result = cluster.run_command("import", name, "main", name, check=False, cwd=cluster.directory)
            if result.returncode:
                errors.append(result.stderr.strip())
        check_promise(not errors, f"intact input was refused: {errors}")


run_script(main)
