"""A stock client that turns foreign keys off keeps its child rows, or sees an error.

Python's libsql sends `PRAGMA foreign_keys = OFF` through Connection.executescript(), and then replaces a parent row.
--control sends the pragma and the statements in one script.
"""

import libsql
from harness import IS_CONTROL, check_promise, run_script, start_cluster

PRAGMA = "PRAGMA foreign_keys = OFF;"
REPLACE_PARENT = "DELETE FROM parent; INSERT INTO parent VALUES (1);"
SCHEMA = """CREATE TABLE parent (id INTEGER PRIMARY KEY); CREATE TABLE child (parent_id REFERENCES parent ON DELETE CASCADE);
INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1), (1);"""


def count_children_after_migration(connection) -> int:
    connection.cursor().executescript(SCHEMA)
    try:
        if IS_CONTROL:
            connection.executescript(PRAGMA + REPLACE_PARENT)
        else:
            connection.executescript(PRAGMA)
            connection.execute("DELETE FROM parent")
            connection.execute("INSERT INTO parent VALUES (1)")
            connection.commit()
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
