"""An intact FTS4 index that covers only a part of its external content imports.

With --control, the index covers every row.
"""

import subprocess

from harness import IS_CONTROL, check_promise, run_script, start_cluster

SCRIPT = f"""CREATE TABLE products (name); INSERT INTO products VALUES ('lamp'), ('desk');
    CREATE VIRTUAL TABLE search USING fts4(name, content=products);
    INSERT INTO search (docid, name) SELECT rowid, name FROM products LIMIT {2 if IS_CONTROL else 1};"""


def main() -> None:
    with start_cluster() as cluster:
        path = cluster.directory / "app.db"
        subprocess.run(["sqlite3", "-bail", path, SCRIPT], check=True)
        cluster.run_command("tenant", "create", "acme")
        result = cluster.run_command("import", "acme", "main", path, check=IS_CONTROL)
        check_promise(result.returncode == 0, result.stderr)


run_script(main)
