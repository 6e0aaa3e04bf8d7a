"""An export contains no bytes of a deleted row that a rolled-back savepoint once copied.

With --control, the savepoint deletes nothing before it copies the rows.
"""

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def format_insert(table: str, word: str, word_count: int, row_count: int) -> str:
    return f"""WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT {row_count})
        INSERT INTO {table} SELECT replace(hex(zeroblob({word_count})), '00', '{word}') FROM series"""


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql(
            "acme", "main", "CREATE TABLE secrets (body)", "CREATE TABLE notes (body)", format_insert("secrets", "SECRET", 2000, 20)
        )
        cluster.execute_sql("acme", "main", format_insert("notes", "filler", 2000, 100), "DELETE FROM notes")
        deletion = [] if IS_CONTROL else [format_insert("notes", "filler", 2000, 20), "DELETE FROM notes"]
        savepoint = ["SAVEPOINT attempt", *deletion, "INSERT INTO notes SELECT body FROM secrets", "ROLLBACK TO attempt"]
        cluster.execute_sql("acme", "main", "BEGIN", *savepoint, format_insert("notes", "public", 700, 100), "COMMIT")
        cluster.execute_sql("acme", "main", "DELETE FROM secrets")
        path = cluster.directory / "export.db"
        cluster.run_command("export", "acme", "main", path)
        word_count = path.read_bytes().count(b"SECRET")
        check_promise(word_count == 0, f"the export contains {word_count} words of the deleted rows")


run_script(main)
