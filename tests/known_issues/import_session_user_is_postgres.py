"""In a PostgreSQL import, SET SESSION AUTHORIZATION applies as written.

With --control, the script uses CURRENT_USER instead of SESSION_USER.
"""

from backup_support import SINGLE_NODES, connect_postgres
from harness import IS_CONTROL, check_promise, run_script, start_cluster

SCRIPT = f"""
CREATE ROLE alice;
CREATE TABLE notes (author name DEFAULT {"CURRENT_USER" if IS_CONTROL else "SESSION_USER"}, body text);
GRANT ALL ON notes TO alice;
SET SESSION AUTHORIZATION alice;
INSERT INTO notes (body) VALUES ('first note');
RESET SESSION AUTHORIZATION;
"""


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "shop", "engine": "postgres"})
        if cluster.run_command("import", "shop", "main", "-", input=SCRIPT, check=IS_CONTROL).returncode == 0:
            with connect_postgres(cluster, "shop") as connection:
                rows = connection.execute("SELECT author FROM notes").fetchall()
            check_promise(rows == [("alice",)], f"expected the author alice, got {rows}")


run_script(main)
