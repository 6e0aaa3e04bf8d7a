"""Indexes that the extension shares with Hrana clients, in the same or another version of SQLite.

tests/system/sqlite/extension/indexes.rs runs each scenario with both libraries.
"""

import ctypes
import random
import sqlite3
import sys
from contextlib import closing
from functools import partial
from itertools import product

from extension_client import (
    SERIES,
    connect,
    fork_branch,
    format_branch_uri,
    get_error_name,
    get_error_text,
    query_hrana,
)
from extension_loader import load_extension

CREATE_TABLE = """
    CREATE TABLE t(name VARCHAR(20), "price" DECIMAL(9, 2), value, "a""b" TEXT, document TEXT,
                   label AS (rounded + 1), rounded AS (round(price, 2)),
                   stored_price AS (coalesce(price, 0)) STORED, price_text TEXT AS (price),
                   is_free TEXT AS (price = 0), folded_name TEXT AS (lower(name)),
                   created DATE DEFAULT '1970-01-01')
"""
DEPENDENT_KEYS = [
    "(round(price, 2))",
    "(CAST(value AS TEXT))",
    "(CAST(name AS REAL))",
    "(json_extract(document, '$.x'))",
    "(document ->> 'x')",
    "(log10(price))",
    "(date(name))",
    "(printf('%.2f', name))",
    "(lower(value))",
    '("LOWER"([Price]))',
    "(length(price))",
    "(name + 0)",
    "(-name)",
    "(price COLLATE NOCASE || '')",
    "(name || coalesce(name, price))",
    "(name || CASE WHEN name = 'a' THEN price END)",
    "(label)",
    "(name) WHERE t.'price' LIKE '%3'",
    "('price_text')",
    "(name) WHERE price NOT LIKE '2%'",
    "(name) WHERE price = name",
    "(name) WHERE price BETWEEN 0 AND name",
    "(name) WHERE (price, name) = (name, price)",
    "(name) WHERE price IN (1, value)",
    "(name) WHERE name = coalesce(price, 0)",
    "(name) WHERE price > 0.123456",
    "(name) WHERE price > ' 1e-7'",
]
PORTABLE_KEYS = [
    "(lower(name) DESC, price, value COLLATE NOCASE ASC)",
    '(upper(trim("a""b")) || name, length(name))',
    "(coalesce(price, -1), ifnull(name, ''), coalesce(value, name))",
    "(stored_price, is_free, folded_name, created)",
    "(price IS NULL, name NOTNULL, value NOT NULL)",
    "(name) WHERE price > 0.5 AND t.name LIKE '1%'",
    r"""(name) WHERE ("price" >= '9.99' AND NOT ("name" LIKE 'A%' ESCAPE '\'))""",
    "(name) WHERE price NOT BETWEEN -1 AND 50.1234 OR name IN ('it''s', 'nan', '')",
    '(name) WHERE value IS NOT NULL AND name <> "deleted" AND price != TRUE',
]
FULL_TEXT_MODULES = ["fts3(body)", "fts4(body)", "FTS5(body)", "fts5(body, content=notes)"]


def has_node_version() -> bool:
    return query_hrana("SELECT sqlite_version()") == [[sqlite3.sqlite_version]]


def insert_random_rows(connection: sqlite3.Connection) -> None:
    generator = random.Random(1)
    numbers = [round(generator.uniform(0, 180), index % 16) for index in range(200)]
    rows = [f"('{number}', {number}, {number}, '{{\"x\": {number}}}')" for number in numbers]
    connection.execute(f"INSERT INTO t(name, price, value, document) VALUES {', '.join(rows)}")


def use_expression_indexes() -> None:
    connection = connect()
    connection.execute(CREATE_TABLE)
    for key in DEPENDENT_KEYS + PORTABLE_KEYS:
        create = f"CREATE INDEX computed ON t{key}"
        if has_node_version() or key in PORTABLE_KEYS:
            assert get_error_name(partial(connection.execute, create)) is None, key
            insert_random_rows(connection)
            assert query_hrana("PRAGMA integrity_check") == [["ok"]], key
        else:
            assert get_error_name(partial(connection.execute, create)) == "SQLITE_IOERR", key
            query_hrana(create)
            condition = key.partition("WHERE")[2] or "1"
            query = f"SELECT price FROM t INDEXED BY computed WHERE {condition}"
            for sql in ["DELETE FROM t", query]:
                assert get_error_name(partial(connection.execute, sql)) == "SQLITE_IOERR_READ", key
                assert 'index "computed"' in get_error_text(connection)
            connection.execute("SELECT * FROM t NOT INDEXED").fetchall()
            connection.executescript("CREATE TABLE other(a); DROP TABLE other")
        query_hrana("DROP INDEX computed")
        connection.execute("DELETE FROM t")

    connection.create_function("fold_case", 1, str.casefold, deterministic=True)
    connection.execute("CREATE INDEX computed ON t(fold_case(name))")
    insert_random_rows(connection)
    assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


def update_rows_with_computed_values() -> None:
    """An UPDATE computes stored columns and defaults again, and maintains no index of them."""
    definitions = [
        "REAL AS (round(price, 2)) STORED",
        "REAL DEFAULT 47.389208",
        "REAL DEFAULT -0.123456",
        "TEXT AS (price) STORED",
        "TEXT DEFAULT 0.00",
        "TEXT DEFAULT TRUE",
        "TEXT DEFAULT (CAST('1.1' AS REAL))",
        "INTEGER DEFAULT 0xFFFFFFFF",
    ]
    portable_definitions = [
        "TEXT AS (lower(note)) STORED",
        "TEXT DEFAULT '0.123456'",
        "TEXT DEFAULT 0",
        "REAL DEFAULT -.5",
        "BOOLEAN DEFAULT TRUE",
        "TEXT DEFAULT CURRENT_TIMESTAMP",
        "TEXT DEFAULT (datetime('now'))",
    ]
    connection = connect()
    for definition in definitions + portable_definitions:
        query_hrana(f"CREATE TABLE t(note TEXT, price REAL, total {definition})")
        query_hrana("INSERT INTO t(price) VALUES (2.675)")
        update = partial(connection.execute, "UPDATE t SET note = 'shipped'")
        assert get_error_name(update) is None, definition
        query_hrana("UPDATE t SET note = note")
        query_hrana("CREATE INDEX computed ON t(total)")
        is_allowed = has_node_version() or definition in portable_definitions
        assert get_error_name(update) == (None if is_allowed else "SQLITE_IOERR_READ"), definition
        for script in ["BEGIN; SELECT price FROM t", "SELECT price FROM t"]:
            connection.executescript(script)
            assert (get_error_name(update) is None) == is_allowed, definition
            connection.rollback()
        assert connection.execute("SELECT price FROM t").fetchall() == [(2.675,)]
        query_hrana("DROP TABLE t")

    connection.executescript("""
        CREATE TABLE t(note, price REAL, total REAL AS (round(price, 1)) STORED);
        INSERT INTO t(price) VALUES (2.25);
        PRAGMA writable_schema = on;
        UPDATE sqlite_schema SET sql = replace(sql, ', 1)', ', 2)');
        PRAGMA writable_schema = reset
    """)
    create_index = partial(connection.execute, "CREATE INDEX computed ON t(total)")
    assert get_error_name(create_index) == "SQLITE_IOERR"
    connection.execute("UPDATE t SET note = note")
    assert (get_error_name(create_index) is None) == has_node_version()


def write_rows_outside_partial_index() -> None:
    """For SQLite 3.40.1, the condition is false."""
    query_hrana("CREATE TABLE t(id INTEGER PRIMARY KEY, price)")
    query_hrana("CREATE INDEX expensive ON t(id) WHERE log10(price) >= 3")
    query_hrana("INSERT INTO t VALUES (1, 1000), (2, 1000)")
    connection = connect()
    for sql in [
        "INSERT INTO t VALUES (3, 1000)",
        "DELETE FROM t WHERE id = 1",
        "UPDATE t SET price = 1 WHERE id = 2",
    ]:
        assert connection.execute("SELECT price FROM t WHERE id = 2").fetchall() == [(1000,)]
        assert (get_error_name(partial(connection.execute, sql)) is None) == has_node_version(), sql
    assert query_hrana("PRAGMA integrity_check") == [["ok"]]

    with closing(sqlite3.connect(":memory:")) as copy:
        copy.deserialize(connection.serialize())
        copy.execute("SELECT id FROM t INDEXED BY expensive WHERE log10(price) >= 3").fetchall()
    search = "SELECT id FROM t INDEXED BY expensive WHERE log10(price) >= 3"
    assert (get_error_name(partial(connection.execute, search)) is None) == has_node_version()


def read_part_of_page() -> None:
    """`SQLITE_DIRECT_OVERFLOW_READ` makes such reads. The index's root is page 3."""
    query_hrana("CREATE TABLE t(created)")
    query_hrana("CREATE INDEX by_day ON t(date(created))")
    library, database, file = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p(), ctypes.c_void_p()
    uri, flags, file_pointer_operation = format_branch_uri("main").encode(), 0x42, 7
    assert library.sqlite3_open_v2(uri, ctypes.byref(database), flags, None) == 0
    assert library.sqlite3_exec(database, b"BEGIN; SELECT * FROM t", None, None, None) == 0
    library.sqlite3_file_control(database, b"main", file_pointer_operation, ctypes.byref(file))
    methods = ctypes.cast(file, ctypes.POINTER(ctypes.POINTER(ctypes.c_void_p)))[0]
    argument_types = [ctypes.c_void_p, ctypes.c_void_p, ctypes.c_int, ctypes.c_int64]
    read_file = ctypes.CFUNCTYPE(ctypes.c_int, *argument_types)(methods[2])
    buffer = ctypes.create_string_buffer(4096)
    assert read_file(file, buffer, 2048, 4096) == sqlite3.SQLITE_OK
    assert read_file(file, buffer, 4096, 8192) == sqlite3.SQLITE_IOERR_READ


def write_full_text_tables() -> None:
    for index, (module, page_size) in enumerate(product(FULL_TEXT_MODULES, [512, 8192])):
        branch = f"search-{index}"
        fork_branch(branch)
        connection, run_query = connect(branch), partial(query_hrana, branch=branch)
        connection.executescript(f"""
            PRAGMA page_size = {page_size};
            CREATE TABLE notes AS {SERIES.format(5000)} SELECT 'word' || i AS body FROM n;
            CREATE TABLE notes_data(body);
        """)
        run_query(f"CREATE VIRTUAL TABLE search USING {module}")
        run_query("INSERT INTO search(rowid, body) SELECT rowid, body FROM notes")
        connection.execute(
            "INSERT INTO notes_data SELECT body FROM search WHERE body MATCH 'word7'"
        )
        assert run_query("SELECT * FROM notes_data") == [["word7"]]
        for sql in [
            "INSERT INTO search(search) VALUES ('rebuild')",
            "DELETE FROM search WHERE rowid = 1",
            "UPDATE search SET body = 13 / 3.0 WHERE rowid = 2",
            "INSERT INTO search(rowid, body) VALUES (0, 13 / 3.0)",
            f"CREATE VIRTUAL TABLE other USING {module}",
        ]:
            error_name = get_error_name(partial(connection.execute, sql))
            assert error_name == (None if has_node_version() else "SQLITE_IOERR"), (module, sql)
            assert has_node_version() or "full-text table" in get_error_text(connection)
        if has_node_version():
            connection.execute(
                "REPLACE INTO notes(rowid, body) VALUES (0, 13 / 3.0), (2, 13 / 3.0)"
            )
        run_query("DELETE FROM search WHERE rowid <= 2")
        assert run_query("SELECT count(*) FROM search WHERE body MATCH '3*'") == [["0"]]
        connection.execute("DROP TABLE search")


def move_index_pages() -> None:
    """The deletion makes auto_vacuum move pages of the other table's index."""
    connect().executescript(f"""
        PRAGMA auto_vacuum = full;
        CREATE TABLE logs AS {SERIES.format(5000)} SELECT zeroblob(200) FROM n;
        CREATE TABLE items AS {SERIES.format(5000)} SELECT i / 1000.0 AS price FROM n;
        CREATE INDEX computed ON items(round(price, 2));
        DELETE FROM logs WHERE rowid < 1000;
    """)
    assert query_hrana("PRAGMA integrity_check") == [["ok"]]


if __name__ == "__main__":
    load_extension()
    globals()[sys.argv[1]]()
