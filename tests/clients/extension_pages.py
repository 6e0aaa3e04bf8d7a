"""Scenarios in which the extension's caches must follow the stored pages.

tests/system/sqlite/extension/cached_pages.rs provides the cluster and the environment variables.
"""

import ctypes
import random
import sqlite3
import sys
import tempfile
from itertools import product

from extension_client import (
    BRANCHES_PATH,
    call_api,
    connect,
    fork_branch,
    format_branch_uri,
    get_error_name,
    query_hrana,
    run_statement,
)
from extension_loader import load_extension

TABLES = ["t0", "t1", "t2"]
TRANSACTION_COUNT = 60


def generate_write(generator: random.Random, page_size: int) -> str:
    def generate_value() -> str:
        length = generator.randrange(1, generator.choice([1, 3, 12]) * page_size)
        text = f"printf('%.*c', {length}, '{generator.choice('abcdefgh')}')"
        return generator.choice([text, f"zeroblob({length})"])

    table, key = generator.choice(TABLES), generator.randrange(6)
    return generator.choice(
        [
            f"REPLACE INTO {table} VALUES ({key}, 0, {generate_value()})",
            f"INSERT INTO {table} VALUES (NULL, 0, {generate_value()})",
            f"INSERT INTO {table} VALUES (NULL, 0, {generate_value()}), (NULL, 0, NULL)",
            f"UPDATE {table} SET version = version + 1",
            f"DELETE FROM {table} WHERE id >= {key}",
        ]
    )


def generate_transaction(generator: random.Random, page_size: int) -> list[str]:
    statements = ["BEGIN"]
    for _ in range(generator.randrange(1, 4)):
        writes = [generate_write(generator, page_size) for _ in range(generator.randrange(1, 3))]
        statements += generator.choice([writes, ["SAVEPOINT s", *writes, "ROLLBACK TO s"]])
    return [*statements, generator.choice(["COMMIT"] * 9 + ["ROLLBACK"])]


def match_local_file_with_reused_pages() -> None:
    """Three connections and a Hrana client undo long rows, reuse their pages and store zeros."""
    query = " UNION ALL ".join(f"SELECT '{table}', * FROM {table}" for table in TABLES)
    for seed, (page_size, auto_vacuum) in enumerate(product([4096, 512, 1024, 8192], [0, 0, 1, 2])):
        generator, branch = random.Random(seed), f"seed-{seed}"
        fork_branch(branch)
        local = sqlite3.connect("", isolation_level=None)
        connections = [connect(branch) for _ in range(3)]
        for database in [local, connections[0]]:
            database.execute(f"PRAGMA page_size = {page_size}")
            database.executescript(f"PRAGMA auto_vacuum = {auto_vacuum}; PRAGMA cache_size = 5")
            for table in TABLES:
                columns = "id INTEGER PRIMARY KEY, version, body NOT NULL"
                database.execute(f"CREATE TABLE {table}({columns})")
        for step in range(TRANSACTION_COUNT):
            statements = generate_transaction(generator, page_size)
            expected_outcomes = [run_statement(local, sql) for sql in statements]
            if writer := generator.choice([*connections, None]):
                outcomes = [run_statement(writer, sql) for sql in statements]
                assert outcomes == expected_outcomes, (seed, step, statements, outcomes)
            else:
                requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]
                call_api("POST", f"/db/acme/{branch}/v3/pipeline", {"requests": requests})
            expected_rows = local.execute(query).fetchall()
            for reader in generator.sample(connections, 2):
                assert reader.execute(query).fetchall() == expected_rows, (seed, step, statements)
        assert connect(branch).execute(query).fetchall() == local.execute(query).fetchall(), seed
        assert query_hrana("PRAGMA integrity_check", branch) == [["ok"]]


def read_zeros_in_page_of_undone_row() -> None:
    """The node erases that page, so the zeros of the next row are no change of it."""
    connection = connect()
    connection.executescript(
        """CREATE TABLE t AS SELECT randomblob(40000) AS body; DELETE FROM t;
        BEGIN; INSERT INTO t VALUES (1);
        SAVEPOINT s; INSERT INTO t VALUES (randomblob(24000)); ROLLBACK TO s; COMMIT"""
    )
    connect().execute("INSERT INTO t VALUES (zeroblob(8000))")
    assert connection.execute("SELECT body FROM t").fetchall() == [(1,), (bytes(8000),)]


def reload_schema_after_reset_to_empty_branch() -> None:
    """None of the scripts makes SQLite check its schema cookie."""
    scripts = ["PRAGMA user_version = 0;", "BEGIN IMMEDIATE; COMMIT;", "PRAGMA application_id = 1;"]
    for index, (script, run_count, reset_count) in enumerate(product(scripts, [1, 2], [1, 2])):
        branch = f"branch-{index}"
        fork_branch(branch)
        connection = connect(branch)
        connection.executescript("CREATE TABLE sessions(name); CREATE TABLE orders(name)")
        for _ in range(reset_count):
            call_api("POST", f"{BRANCHES_PATH}/{branch}/reset", {"source": "main"})
            connection.executescript(script * run_count)
        assert query_hrana("PRAGMA schema_version", branch) == [["0"]]
        query_hrana("CREATE TABLE orders AS SELECT 'order 1' AS name", branch)
        query_hrana("CREATE TABLE sessions(name)", branch)
        assert connection.execute("SELECT * FROM sessions").fetchall() == [], index
        connection.executescript("DELETE FROM sessions; CREATE TABLE visits(name)")
        assert query_hrana("SELECT * FROM orders", branch) == [["order 1"]]
        assert query_hrana("PRAGMA schema_version", branch) == [["3"]]


def reload_schema_after_each_reset() -> None:
    """Each cycle swaps the root pages of the two tables."""
    fork_branch("preview")
    connection = connect("preview")
    connection.execute("CREATE TABLE orders(name)")
    for tables in [("sessions", "orders"), ("orders", "sessions")] * 2:
        call_api("POST", f"{BRANCHES_PATH}/preview/reset", {"source": "main"})
        connection.executescript("BEGIN IMMEDIATE; COMMIT")
        for table in tables:
            query_hrana(f"CREATE TABLE {table} AS SELECT '{table}' AS name", "preview")
            connection.execute("PRAGMA user_version").fetchall()
        assert connection.execute("SELECT * FROM orders").fetchall() == [("orders",)], tables


def recompile_statements_after_reset_to_empty_branch() -> None:
    """The cached statement was compiled for the cookie 0, which every empty file has."""
    for index, script in enumerate(["BEGIN IMMEDIATE", "PRAGMA user_version"]):
        branch = f"branch-{index}"
        fork_branch(branch)
        connection = connect(branch)
        for _ in range(3):
            connection.execute("CREATE TABLE orders(name)")
            connection.commit()
            assert query_hrana("SELECT name FROM sqlite_schema", branch) == [["orders"]]
            call_api("POST", f"{BRANCHES_PATH}/{branch}/reset", {"source": "main"})
            connection.executescript(script)


def commit_once_after_undone_spill() -> None:
    """A second commit could fail, and so fail a COMMIT whose transaction is stored."""
    connection = connect()
    connection.executescript(
        "PRAGMA page_size = 1024; PRAGMA cache_size = 5; CREATE TABLE t(a); CREATE TABLE u(a)"
    )
    [[base_lsn]] = connection.execute("PRAGMA pagefork_lsn")
    connection.executescript(
        """BEGIN; INSERT INTO t VALUES (1);
        SAVEPOINT s; INSERT INTO u VALUES (randomblob(100000)); ROLLBACK TO s; COMMIT"""
    )
    [[lsn]] = connection.execute("PRAGMA pagefork_lsn")
    assert int(lsn) == int(base_lsn) + 1, (base_lsn, lsn)


def commit_nothing_in_rollback_of_refused_commit(
    journal_mode: str = "delete", is_journal_open: bool = True
) -> None:
    """After a spill and a blob write, only the branch's first phase can refuse the commit."""
    query_hrana("CREATE TABLE files(body)")
    with tempfile.TemporaryDirectory() as directory:
        connection = sqlite3.connect(f"file:{directory}/local.db", uri=True, isolation_level=None)
        connection.execute("CREATE TABLE state AS SELECT x'00' AS value")
        connection.execute(f"PRAGMA journal_mode = {journal_mode}").fetchall()
        if is_journal_open:
            connection.execute("SELECT * FROM state").fetchall()
        connection.execute("ATTACH ? AS branch", [format_branch_uri("main")])
        connection.executescript("BEGIN; INSERT INTO files VALUES (randomblob(3000000))")
        with connection.blobopen("state", "value", 1) as blob:
            blob.write(b"1")
        assert get_error_name(connection.commit) is not None
        rows = connection.execute("SELECT * FROM state").fetchall()
        assert rows == [(bytes(1),)], "the local file has committed"
        assert connection.execute("SELECT count(*) FROM files").fetchall() == [(0,)]
        connection.execute("INSERT INTO files VALUES (1)")
        connection.executescript("UPDATE state SET value = 2; PRAGMA main.journal_mode = delete")
        connection.close()
    assert query_hrana("SELECT count(*) FROM files") == [["1"]]


def commit_nothing_to_wal_file_in_refused_commit() -> None:
    commit_nothing_in_rollback_of_refused_commit("wal")


def commit_nothing_to_new_wal_file_in_refused_commit() -> None:
    commit_nothing_in_rollback_of_refused_commit("wal", is_journal_open=False)


def reload_schema_after_edit() -> None:
    """The edited default is on the first page, in an overflow page, and in a later leaf."""
    for index, (padding_bytes, table_count) in enumerate([(0, 0), (10000, 0), (0, 200)]):
        branch = f"edit-{index}"
        fork_branch(branch)
        reader, editor = connect(branch), connect(branch)
        tables = "".join(f"CREATE TABLE other_{it}(a);" for it in range(table_count))
        editor.executescript(f"""
            BEGIN; {tables} CREATE TABLE t(id /* {"x" * padding_bytes} */, code DEFAULT 'v0');
            COMMIT; PRAGMA writable_schema = on
        """)
        for version in range(4):
            insert = "INSERT INTO t(id) VALUES (0) RETURNING code"
            cookie = reader.execute("PRAGMA schema_version").fetchall()
            for connection in [reader, editor]:
                assert connection.execute(insert).fetchall() == [(f"v{version}",)], branch
            assert reader.execute("PRAGMA schema_version").fetchall() == cookie
            edit = f"UPDATE sqlite_schema SET sql = replace(sql, 'v{version}', 'v{version + 1}')"
            if version % 2:
                editor.execute(edit)
            else:
                request = {"type": "sequence", "sql": f"PRAGMA writable_schema = on; {edit}"}
                call_api("POST", f"/db/acme/{branch}/v3/pipeline", {"requests": [request]})


def run_prepared_status_pragmas() -> None:
    query_hrana("CREATE TABLE t(a)")
    fork_branch("work")
    library, database = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p()
    library.sqlite3_column_text.restype = ctypes.c_char_p
    uri, flags = format_branch_uri("work").encode(), 0x42  # READWRITE and URI
    assert library.sqlite3_open_v2(uri, ctypes.byref(database), flags, None) == 0

    def prepare_statement(sql: bytes) -> ctypes.c_void_p:
        statement = ctypes.c_void_p()
        assert library.sqlite3_prepare_v2(database, sql, -1, ctypes.byref(statement), None) == 0
        return statement

    def read_value(statement: ctypes.c_void_p) -> bytes:
        assert library.sqlite3_step(statement) == sqlite3.SQLITE_ROW
        value: bytes = library.sqlite3_column_text(statement, 0)
        library.sqlite3_reset(statement)
        return value

    def run_script(sql: bytes) -> int:
        return int(library.sqlite3_exec(database, sql, None, None, None))

    insert, statements = b"INSERT INTO t VALUES (1)", []
    for prefix, suffix in [(b"", insert), (b"BEGIN;" + insert, b"COMMIT")]:
        assert run_script(prefix) == 0
        statements.append(prepare_statement(b'PRAGMA main."Pagefork_lsn";'))
        assert run_script(suffix) == 0
        expected_lsn = read_value(prepare_statement(b"PRAGMA pagefork_lsn"))
        assert {read_value(it) for it in statements} == {expected_lsn}
    assert run_script(b"BEGIN;" + insert) == 0
    statement = prepare_statement(b"PRAGMA pagefork_error")
    call_api("POST", f"{BRANCHES_PATH}/work/reset", {"source": "main"})
    assert run_script(b"COMMIT") == sqlite3.SQLITE_IOERR
    assert b"timeline_replaced" in read_value(statement)


def write_after_busy_and_reset() -> None:
    """The node keeps the request for the lock after `SQLITE_BUSY`, and the holder's rollback grants it."""
    query_hrana("CREATE TABLE t(a)")
    fork_branch("work")
    holder, writer = connect("work"), connect("work", timeout=0)
    for _ in range(10):
        holder.execute("BEGIN IMMEDIATE")
        writer.execute("PRAGMA busy_timeout = 0")
        assert get_error_name(lambda: writer.execute("BEGIN IMMEDIATE")) == "SQLITE_BUSY"
        holder.rollback()
        call_api("POST", f"{BRANCHES_PATH}/work/reset", {"source": "main"})
        writer.execute("PRAGMA busy_timeout = 100000")
        writer.execute("INSERT INTO t VALUES (1)")


if __name__ == "__main__":
    load_extension()
    globals()[sys.argv[1]]()
