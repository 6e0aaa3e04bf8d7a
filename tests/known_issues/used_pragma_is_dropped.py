"""A stock client that turns foreign keys off keeps its child rows, or sees an error.

Python's libsql runs `PRAGMA foreign_keys = OFF` and one statement through cursor().executescript(), which reports errors.
The next call on the same connection replaces a parent row. --control repeats the pragma in that call.
"""

import libsql
from harness import IS_CONTROL, check_promise, run_script, start_cluster

PRAGMA = "PRAGMA foreign_keys = OFF;"
SCHEMA = """CREATE TABLE parent (id INTEGER PRIMARY KEY); CREATE TABLE child (parent_id REFERENCES parent ON DELETE CASCADE);
INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1), (1);"""


def count_children_after_migration(connection) -> int:
    connection.cursor().executescript(SCHEMA)
    try:
        connection.cursor().executescript(PRAGMA + "CREATE TABLE saved AS SELECT * FROM parent;")
        connection.cursor().executescript((PRAGMA if IS_CONTROL else "") + "DELETE FROM parent; INSERT INTO parent SELECT * FROM saved;")
    except (ValueError, libsql.Error) as error:
        print(f"the migration was refused: {error}")
    return connection.execute("SELECT count(*) FROM child").fetchall()[0][0]


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        assert count_children_after_migration(libsql.connect(str(cluster.directory / "local.db"))) == 2
        url = cluster.call_api("GET", "/v1/tenants/acme/branches/main")["url"]
        row_count = count_children_after_migration(libsql.connect(url, auth_token=cluster.admin_token))
        check_promise(row_count == 2, f"expected 2 child rows as in a local file, got {row_count}")


run_script(main)
