"""The tutorial's commands get back a dropped table.

Usage, from the checkout: tutorial_rescue_recipe.py [busy|optimize|copy_back] [--control]     (default: every case)
The commands are read from docs/tutorial.md, so a change to the page or to the product can fix this.

busy:      the application commits 60 inserts after the DROP TABLE.
optimize:  the application runs PRAGMA optimize after the DROP TABLE.
copy_back: the table has AUTOINCREMENT, a deleted last row, and a text value with a NUL character.
"""

import re
import subprocess

from harness import ARGUMENTS, CHECKOUT, IS_CONTROL, Cluster, SqlError, check_promise, run_script, start_cluster

SCHEMA = [
    "CREATE TABLE users (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT)",
    "CREATE TABLE events (kind, body)",
    "CREATE INDEX events_kind ON events (kind)",
    "INSERT INTO events VALUES (1, ''), (2, '')",
    "INSERT INTO users (name) VALUES ('Ada')",
]
INSPECTION = ["BEGIN", "INSERT INTO users (name) VALUES ('')", "SELECT id, name FROM users"]


def run_tutorial_block(cluster: Cluster, tenant: str, marker: str) -> str:
    """Runs the section's code block that contains marker, and returns its standard error."""
    section = (CHECKOUT / "docs/tutorial.md").read_text().split("## Get back a dropped table")[1].split("\n## ")[0]
    block = next(block for block in re.findall(r"```sh\n(.*?)```", section, re.DOTALL) if marker in block)
    environment = cluster.environment | {"PATH": f"{cluster.binary.parent}:{cluster.environment['PATH']}"}
    command = ["bash", "-e", "-c", block.replace("acme", tenant)]
    return subprocess.run(
        command, cwd=cluster.directory, env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120
    ).stderr


def run_case(cluster: Cluster, case: str) -> str | None:
    cluster.run_command("tenant", "create", case)
    cluster.execute_sql(case, "main", *SCHEMA)
    if case == "copy_back" and not IS_CONTROL:
        cluster.execute_sql(
            case, "main", "INSERT INTO users (name) VALUES ('a' || char(0) || 'b'), ('c')", "DELETE FROM users WHERE id = 3"
        )
    expected_rows = cluster.execute_sql(case, "main", *INSPECTION)
    if case == "copy_back":
        cluster.run_command("branch", "create", case, "rescued")
        error_text = run_tutorial_block(cluster, case, "pagefork export")
    else:
        statements = (
            ["INSERT INTO events VALUES (3, randomblob(5000))"] * 60
            if case == "busy"
            else ["SELECT * FROM events WHERE kind = 1", "PRAGMA optimize"]
        )
        cluster.execute_sql(case, "main", "DROP TABLE users", *([] if IS_CONTROL else statements))
        error_text = run_tutorial_block(cluster, case, "pagefork branch reset")
    try:
        rows = cluster.execute_sql(case, "main", *INSPECTION)
    except SqlError as error:
        return f"{case}: {error}; the recipe printed {error_text.strip()[:120]!r}"
    return None if rows == expected_rows else f"{case}: the recipe succeeded; with one new row, expected {expected_rows}, got {rows}"


def main() -> None:
    with start_cluster() as cluster:
        problems = [problem for case in ARGUMENTS or ["busy", "optimize", "copy_back"] if (problem := run_case(cluster, case))]
        check_promise(not problems, "\n".join(problems))


run_script(main)
