"""An import refuses or repairs a contentless FTS5 index whose tokens for a REAL have 15 digits.

Earlier versions of SQLite write such tokens. With --control, the REAL has the same text in every version.
"""

import subprocess

from harness import IS_CONTROL, check_promise, run_script, start_cluster

SCRIPT = f"""CREATE TABLE products (rating); INSERT INTO products VALUES ({"4.375" if IS_CONTROL else "13 / 3.0"});
    CREATE VIRTUAL TABLE search USING fts5(rating, content='');
    INSERT INTO search (rowid, rating) SELECT rowid, printf('%.15g', rating) FROM products;"""
DELETE_DOCUMENTS = "INSERT INTO search (search, rowid, rating) SELECT 'delete', rowid, rating FROM products"
COUNT_MATCHES = "SELECT count(*) FROM search WHERE search MATCH '3*'"


def main() -> None:
    with start_cluster() as cluster:
        path = cluster.directory / "app.db"
        subprocess.run(["sqlite3", "-bail", path, SCRIPT], check=True)
        cluster.run_command("tenant", "create", "acme")
        if cluster.run_command("import", "acme", "main", path, check=IS_CONTROL).returncode:
            return
        [[match_count]] = cluster.execute_sql("acme", "main", DELETE_DOCUMENTS, COUNT_MATCHES)
        check_promise(match_count == 0, f"MATCH finds a deleted document: {match_count=}")


run_script(main)
