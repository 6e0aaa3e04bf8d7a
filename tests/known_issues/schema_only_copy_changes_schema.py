"""A SQLite `branch create --schema-only` succeeds with another schema or encoding than its parent's.

The control uses `--detach`.
"""

from connectors_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster

# The name, the parent's statements, and statements whose last result must be equal on both branches.
CASES = [
    ("newline", ["CREATE TABLE users (name TEXT) STRICT", "CREATE INDEX by_name ON users (name)"], ["SELECT sql FROM sqlite_schema"]),
    (
        "crlf",
        ["CREATE TABLE notes (\r\n  body TEXT\r\n)", "CREATE VIEW lines AS SELECT replace(body, '\r\n', ' ') AS body FROM notes"],
        ["INSERT INTO notes VALUES ('a' || char(13, 10) || 'b')", "SELECT body FROM lines"],
    ),
    (
        "encoding",
        ["PRAGMA encoding = 'UTF-16le'", "CREATE TABLE names (name TEXT)"],
        ["INSERT INTO names VALUES ('Zoe'), (char(321) || 'ukasz')", "SELECT name FROM names ORDER BY name"],
    ),
    (
        "content",
        ["CREATE TABLE posts_content (body)", "CREATE VIRTUAL TABLE posts USING fts5(body, content = posts_content)"],
        ["SELECT count(*) FROM sqlite_schema WHERE name = 'posts_content'"],
    ),
]


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        differences = []
        for tenant, schema, statements in CASES:
            cluster.run_command("tenant", "create", tenant)
            cluster.execute_sql(tenant, "main", *schema)
            cluster.run_command("branch", "create", tenant, "copy", "--detach" if IS_CONTROL else "--schema-only")
            expected_rows, rows = (cluster.execute_sql(tenant, branch, *statements) for branch in ("main", "copy"))
            if rows != expected_rows:
                differences.append(f"{tenant}: {statements[-1]} returns {rows!a}, expected {expected_rows!a}")
        check_promise(not differences, "; ".join(differences))


run_script(main)
