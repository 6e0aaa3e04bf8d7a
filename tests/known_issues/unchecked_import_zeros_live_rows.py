"""--skip-integrity-check imports a corrupt file "as it is".

One freelist entry of the source names a page that a row still uses. SQLite reads every row of that file correctly.
--control leaves the freelist intact.
"""

import sqlite3
import struct
from contextlib import closing

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster

PAGE_BYTES = 4096
QUERY = "SELECT id, hex(body) FROM documents"


def main() -> None:
    with start_cluster() as cluster:
        path = cluster.directory / "source.db"
        with closing(sqlite3.connect(path, isolation_level=None)) as connection:
            connection.executescript(f"PRAGMA page_size = {PAGE_BYTES}; CREATE TABLE documents (id INTEGER PRIMARY KEY, body BLOB)")
            connection.execute("INSERT INTO documents VALUES (1, ?)", [b"x" * 5000])
            connection.executescript("CREATE TABLE dropped (v); INSERT INTO dropped VALUES (zeroblob(20000)); DROP TABLE dropped")
        if not IS_CONTROL:
            content, overflow_page_number = bytearray(path.read_bytes()), 3
            (trunk_page_number,) = struct.unpack_from(">I", content, 32)
            struct.pack_into(">I", content, (trunk_page_number - 1) * PAGE_BYTES + 8, overflow_page_number)
            path.write_bytes(content)
        with closing(sqlite3.connect(path)) as connection:
            expected_rows = [list(row) for row in connection.execute(QUERY)]
        assert expected_rows == [[1, "78" * 5000]]

        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        result = cluster.run_command("import", "acme", "main", path, "--skip-integrity-check", check=IS_CONTROL)
        print(f"import exited with {result.returncode}: {(result.stdout + result.stderr).strip()}")
        if result.returncode == 1:
            return
        try:
            rows = cluster.execute_sql("acme", "main", QUERY)
        except SqlError as error:
            check_promise(False, f"the source is readable, but its import gives {error}")
        check_promise(
            rows == expected_rows, f"{bytes.fromhex(rows[0][1]).count(0)} of the row's 5000 bytes became zeros, without a warning"
        )


run_script(main)
