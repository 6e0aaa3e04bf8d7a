"""An import refuses an FTS5 index of external content in which the application stores its own text of a REAL.

With --control, the REAL has the same text in every version of SQLite.
"""

import subprocess

from harness import IS_CONTROL, check_promise, run_script, start_cluster

SCRIPT = f"""CREATE TABLE products (price); INSERT INTO products VALUES ({"3.5" if IS_CONTROL else "1.1 * 3"});
    CREATE VIRTUAL TABLE search USING fts5(price, content=products);
    INSERT INTO search (rowid, price) SELECT rowid, printf('%.1f', price) FROM products;"""


def main() -> None:
    with start_cluster() as cluster:
        path = cluster.directory / "app.db"
        subprocess.run(["sqlite3", "-bail", path, SCRIPT], check=True)
        cluster.run_command("tenant", "create", "acme")
        result = cluster.run_command("import", "acme", "main", path, check=False)
        check_promise("has indexed real numbers" not in result.stderr, f"the import failed: {result.stderr}")
        result.check_returncode()


run_script(main)
