"""Scenarios for Python's sqlite3 module on the extension, beside Hrana clients on another node.

tests/system/sqlite/extension/drivers.rs provides the cluster and the environment variables.
"""

import ctypes
import json
import os
import random
import resource
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from itertools import product
from typing import Any

from extension_loader import load_extension

API_URL = os.environ["PAGEFORK_URL"]
BRANCHES_PATH = "/v1/tenants/acme/branches"
SERIES = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {})"
COUNT_ROWS = "SELECT count(*) FROM t"
# An open transaction repeats its lookup after this time.
VALIDATION_INTERVAL_SECONDS = 1
# docs/reference/api.md promises that a revocation stops reads within this time.
MAX_REVOCATION_DELAY_SECONDS = 5


def connect(branch: str = "main", parameters: str = "", timeout: float = 100) -> sqlite3.Connection:
    name = format_branch_uri(branch) + parameters
    return sqlite3.connect(name, uri=True, isolation_level=None, timeout=timeout)


def call_api(method: str, path: str, body: object = None) -> Any:
    headers = {"Authorization": f"Bearer {os.environ['ADMIN_TOKEN']}"}
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(API_URL + path, data, headers, method=method)
    with urllib.request.urlopen(request) as response:
        return json.loads(response.read() or "null")


def query_hrana(sql: str, branch: str = "main") -> list[list[str]]:
    statements = ["PRAGMA busy_timeout = 100000", sql]
    requests: list[object] = [{"type": "execute", "stmt": {"sql": text}} for text in statements]
    body = {"requests": [*requests, {"type": "close"}]}
    result = call_api("POST", f"/db/acme/{branch}/v3/pipeline", body)["results"][1]
    assert result["type"] == "ok", (sql, result)
    return [[value["value"] for value in row] for row in result["response"]["result"]["rows"]]


def fork_branch(name: str) -> None:
    call_api("POST", BRANCHES_PATH, {"name": name})


def get_error_name(action: Callable[[], object]) -> str | None:
    try:
        action()
    except sqlite3.Error as error:
        return error.sqlite_errorname
    return None


def get_error_text(connection: sqlite3.Connection) -> str:
    return str(connection.execute("PRAGMA pagefork_error").fetchone()[0])


def generate_statement(generator: random.Random) -> str:
    table, key = f"t{generator.randrange(3)}", generator.randrange(1500)
    divisor, length = generator.randrange(2, 9), generator.randrange(3000)
    series = SERIES.format(generator.randrange(1, 600))
    create = f"CREATE TABLE IF NOT EXISTS {table}(id INTEGER PRIMARY KEY, a, b)"
    insert = f"{series} REPLACE INTO {table} SELECT i + {key}, i, printf('%{length}d', i) FROM n"
    return generator.choice(
        ["BEGIN", "BEGIN IMMEDIATE", "COMMIT", "COMMIT", "COMMIT", "ROLLBACK", "VACUUM"]
        + [f"SAVEPOINT {table}", f"ROLLBACK TO {table}", f"RELEASE {table}", f"DROP TABLE {table}"]
        + [create, insert] * 3
        + [f"SELECT count(*), sum(a), sum(length(b)), sum(b + 0) FROM {table}"] * 4
        + [
            f"CREATE INDEX {table}_{divisor} ON {table}(a > {divisor})",
            f"{series} INSERT INTO {table}(id, a) SELECT {key} - i, i FROM n",
            f"UPDATE {table} SET a = a + 1, b = zeroblob({length}) WHERE id % {divisor} = 0",
            f"UPDATE {table} SET a = a + 1 WHERE id = {key}",
            f"DELETE FROM {table} WHERE id > {key}",
            f"SELECT * FROM {table} ORDER BY id DESC LIMIT 50",
        ]
    )


def run_statement(connection: sqlite3.Connection, sql: str) -> object:
    try:
        return connection.execute(sql).fetchall()
    except sqlite3.Error as error:
        return str(error)


def match_local_file() -> None:
    """Two connections and a Hrana client take turns. The small pager cache makes SQLite spill."""
    for seed, page_size in enumerate([512, 4096, 4096, 65536]):
        generator, branch = random.Random(seed), f"seed-{seed}"
        fork_branch(branch)
        local = sqlite3.connect("", isolation_level=None)
        connections = [connect(branch), connect(branch)]
        for connection in [local, *connections]:
            connection.executescript(f"PRAGMA page_size = {page_size}; PRAGMA cache_size = 5")
        connection = connections[0]
        for database in [local, connection]:
            database.executescript(f"PRAGMA auto_vacuum = {seed % 2}; CREATE TABLE log(step)")
        for step in range(700):
            if step % 50 == 0:
                print(f"{seed=} {step=}", file=sys.stderr)
            if not local.in_transaction:
                connection = generator.choice(connections)
                if generator.random() < 0.2:
                    sql = f"INSERT INTO log VALUES ({step})"
                    local.execute(sql)
                    query_hrana(sql, branch)
            for sql in ["SELECT total(step) FROM log", generate_statement(generator)]:
                outcome, expected = run_statement(connection, sql), run_statement(local, sql)
                assert outcome == expected, (seed, step, sql, outcome, expected)
        connection.rollback()
        assert query_hrana("PRAGMA integrity_check", branch) == [["ok"]]
        assert query_hrana("PRAGMA page_size", branch) == [[str(page_size)]]
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


def match_scripts(path: str) -> None:
    """`path` holds a script for each seed. A step is SQL, and whether its result is abandoned."""
    with open(path) as file:
        scripts = json.load(file)

    def run_step(connection: sqlite3.Connection, sql: str, is_abandoned: bool) -> object:
        try:
            with closing(connection.execute(sql)) as cursor:
                return cursor.fetchone() if is_abandoned else cursor.fetchall()
        except sqlite3.Error as error:
            return str(error)

    for seed, steps in enumerate(scripts):
        branch = f"seed-{seed}"
        fork_branch(branch)
        connection, local = connect(branch), sqlite3.connect("", isolation_level=None)
        for index, step in enumerate(steps):
            outcome, expected = run_step(connection, *step), run_step(local, *step)
            assert outcome == expected, (seed, index, step, outcome, expected)
        assert list(connect(branch).iterdump()) == list(local.iterdump()), seed


def count_increments() -> None:
    """Each value is written once, and the other route sees it as soon as it is acknowledged."""
    query_hrana(f"CREATE TABLE t AS {SERIES.format(20)} SELECT 0 AS a, zeroblob(2000) FROM n")

    def run_writer(index: int) -> list[int]:
        connection, values = connect(), list[int]()
        while len(values) < 25:
            if index % 3 == 0:
                value = int(query_hrana("UPDATE t SET a = a + 1 RETURNING a")[0][0])
                seen_rows = connection.execute("SELECT DISTINCT a FROM t").fetchall()
            else:
                connection.execute("BEGIN" if index % 3 == 1 else "BEGIN IMMEDIATE")
                value = connection.execute("SELECT max(a) FROM t").fetchall()[0][0] + 1
                if run_statement(connection, f"UPDATE t SET a = {value}") != []:
                    assert index % 3 == 1, get_error_text(connection)
                    connection.rollback()
                    continue
                connection.commit()
                seen_rows = query_hrana("SELECT DISTINCT a FROM t")
            assert len(seen_rows) == 1 and int(seen_rows[0][0]) >= value, (value, seen_rows)
            values.append(value)
        return values

    with ThreadPoolExecutor(9) as executor:
        values = [value for values in executor.map(run_writer, range(9)) for value in values]
    assert sorted(values) == list(range(1, 226)), values

    # An open cursor keeps the shared lock across commits.
    connection = connect()
    for (row_id,) in connection.execute("SELECT rowid FROM t"):
        connection.execute("UPDATE t SET a = -rowid WHERE rowid = ?", [row_id])
    assert query_hrana("SELECT sum(a) FROM t") == [["-210"]]


def change_schemas() -> None:
    for branch, column in [("left", "a DEFAULT 1"), ("right", "b DEFAULT 2")]:
        fork_branch(branch)
        query_hrana(f"CREATE TABLE t(id, {column})", branch)
    connection = connect("left")
    insert = "INSERT INTO t(id) VALUES (0) RETURNING *"
    assert query_hrana(insert, "left") == [["0", "1"]]
    connection.execute("PRAGMA writable_schema = on")
    connection.execute("UPDATE sqlite_schema SET sql = replace(sql, '1', '3')")
    assert query_hrana(insert, "left") == [["0", "3"]]

    call_api("POST", f"{BRANCHES_PATH}/left/reset", {"source": "right"})
    assert connection.execute(insert).fetchall() == [(0, 2)]
    connection.execute("CREATE INDEX i ON t(b)")
    assert query_hrana("PRAGMA schema_version", "left") == [["2"]]

    query_hrana("DROP TABLE t", "left")
    script = "CREATE TABLE t(id, c DEFAULT 4); CREATE TABLE u(a);"
    command = [os.environ["PAGEFORK_BINARY"], "import", "acme", "left", "-"]
    subprocess.run(command, input=script, text=True, check=True)
    assert query_hrana("PRAGMA schema_version", "left") == [["2"]]
    assert connection.execute(insert).fetchall() == [(0, 4)]

    connection.executescript("BEGIN; DELETE FROM t")
    call_api("POST", f"{BRANCHES_PATH}/left/reset", {"source": "main"})
    assert get_error_name(connection.commit) == "SQLITE_IOERR"
    assert "timeline_replaced" in get_error_text(connection)
    connection.execute("CREATE TABLE t(id, d DEFAULT 5)")
    assert query_hrana(insert, "left") == [["0", "5"]]


def report_refusals() -> None:
    writer = connect()
    writer.execute("CREATE TABLE t AS SELECT 1 AS a")
    lsn = writer.execute("PRAGMA pagefork_lsn").fetchone()[0]
    writer.execute("UPDATE t SET a = 2")
    token = call_api("POST", "/v1/tenants/acme/tokens", {"access": "read"})
    with tempfile.NamedTemporaryFile("w", newline="\r\n") as file:
        print(token["token"], file=file, flush=True)
        reader = connect(parameters=f"&token_file={file.name}")
    for connection, expected_value in [(reader, 2), (connect(f"main/at/{lsn}"), 1)]:
        assert connection.execute("SELECT a FROM t").fetchall() == [(expected_value,)]
        assert run_statement(connection, "DELETE FROM t") == "attempt to write a readonly database"
    call_api("DELETE", f"/v1/tenants/acme/tokens/{token['id']}")
    assert get_error_name(lambda: reader.execute("SELECT a FROM t")) == "SQLITE_AUTH"
    assert "revoked" in get_error_text(reader)
    assert get_error_name(lambda: connect(parameters="&token=forged")) == "SQLITE_AUTH"
    assert get_error_name(lambda: connect("missing")) == "SQLITE_CANTOPEN"
    assert get_error_name(lambda: connect(parameters="&immutable=1")) == "SQLITE_CANTOPEN"

    writer.execute("BEGIN IMMEDIATE")
    assert get_error_name(lambda: connect(timeout=0.1).execute("DELETE FROM t")) == "SQLITE_BUSY"
    writer.execute("INSERT INTO t VALUES (randomblob(1000000))")
    writer.commit()

    call_api("PATCH", "/v1/tenants/acme", {"quota": {"max_storage_bytes": 100000}})
    insert = "INSERT INTO t VALUES (randomblob(1000000))"
    assert get_error_name(lambda: writer.execute(insert)) == "SQLITE_FULL"
    assert writer.execute("SELECT count(*) FROM t").fetchall() == [(2,)]
    writer.execute("DELETE FROM t")
    assert query_hrana("SELECT count(*) FROM t") == [["0"]]


def displace_idle_writer() -> None:
    connection = connect()
    connection.executescript("CREATE TABLE t(a); BEGIN; INSERT INTO t VALUES (1)")
    query_hrana("INSERT INTO t VALUES (2)")
    assert get_error_name(connection.commit) == "SQLITE_IOERR_LOCK"
    assert not connection.in_transaction
    connection.execute("INSERT INTO t VALUES (3)")
    assert connection.execute("SELECT a FROM t").fetchall() == [(2,), (3,)]


def format_branch_uri(branch: str) -> str:
    return f"file:{os.environ['DATABASE_URL'].replace('/main/', f'/{branch}/')}?vfs=pagefork"


def open_databases(main_path: str, *attached_paths: str) -> sqlite3.Connection:
    """The attached databases are `second` and `third`."""
    connection = sqlite3.connect(main_path, uri=True, isolation_level=None)
    for name, path in zip(["second", "third"], attached_paths, strict=False):
        connection.execute(f"ATTACH ? AS {name}", [path])
    return connection


def commit_with_temporary_databases() -> None:
    """A reset makes the branch's commit fail, with the branch as the main or an attached database."""
    for index, (is_main, path) in enumerate(product([True, False], ["", ":memory:"])):
        name = f"case-{index}"
        fork_branch(name)
        paths = [path, format_branch_uri(name)]
        branch, local = ("main", "second") if is_main else ("second", "main")
        connection = open_databases(paths[is_main], paths[not is_main])
        connection.executescript(f"""
            PRAGMA synchronous = full; PRAGMA {branch}.auto_vacuum = full;
            CREATE TABLE {branch}.orders AS SELECT zeroblob(100000) AS id;
            CREATE TABLE {local}.outbox AS VALUES (1), (2), (3)
        """)
        move = (
            "BEGIN; DELETE FROM orders; INSERT INTO orders SELECT * FROM outbox; DELETE FROM outbox"
        )
        counts = "SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM outbox)"
        for kind in ["DEFERRED", "EXCLUSIVE"]:
            connection.executescript(move.replace("BEGIN", f"BEGIN {kind}"))
            call_api("POST", f"{BRANCHES_PATH}/{name}/reset", {"source": name})
            assert get_error_name(connection.commit) == "SQLITE_IOERR", (name, kind)
            assert connection.execute(counts).fetchall() == [(1, 3)], (name, kind)
        connection.executescript(f"{move}; COMMIT")
        assert connection.execute(counts).fetchall() == [(3, 0)], name
        assert query_hrana("SELECT sum(id) FROM orders", name) == [["6"]]
        assert call_api("GET", f"{BRANCHES_PATH}/{name}")["logical_bytes"] == 3 * 4096


def fail_commit_after_header_eviction() -> None:
    """After a commit that changes only the header's counter, a scan evicts the cached header."""
    query_hrana(f"CREATE TABLE large AS {SERIES.format(10000)} SELECT zeroblob(3500) AS a FROM n")
    query_hrana("CREATE TABLE orders AS SELECT 0 AS id")
    connection = open_databases(":memory:", format_branch_uri("main"))
    connection.executescript("""
        CREATE TABLE outbox AS VALUES (1); UPDATE orders SET id = 1;
        BEGIN; SELECT sum(length(a)) FROM large;
        INSERT INTO orders SELECT * FROM outbox; DELETE FROM outbox
    """)
    call_api("PATCH", f"{BRANCHES_PATH}/main", {"protected": False})
    call_api("POST", f"{BRANCHES_PATH}/main/reset", {"source": "main"})
    assert get_error_name(connection.commit) == "SQLITE_IOERR"
    assert connection.execute("SELECT count(*) FROM outbox").fetchall() == [(1,)]


def fail_commit_of_temporary_file() -> None:
    """The temporary file has spilled, and cannot grow when COMMIT writes its other pages."""
    query_hrana("CREATE TABLE orders AS SELECT 1 AS id")
    uri, limits = format_branch_uri("main"), resource.getrlimit(resource.RLIMIT_FSIZE)
    for paths, local in [([uri], "temp"), ([uri, ""], "second"), ([":memory:", uri, ""], "third")]:
        for kind in ["DEFERRED", "IMMEDIATE"]:
            connection = open_databases(*paths)
            connection.executescript(f"""
                PRAGMA temp_store = file; PRAGMA {local}.cache_size = 20; BEGIN {kind};
                CREATE TABLE {local}.archive AS {SERIES.format(100)} SELECT zeroblob(3500) FROM n;
                DELETE FROM orders
            """)
            resource.setrlimit(resource.RLIMIT_FSIZE, (4096, limits[1]))
            error_name = get_error_name(connection.commit)
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
            assert str(error_name).startswith("SQLITE_IOERR"), (local, kind, error_name)
            assert query_hrana("SELECT count(*) FROM orders") == [["1"]], (local, kind)
            assert connection.execute("SELECT count(*) FROM orders").fetchall() == [(1,)]


def refuse_two_persistent_databases() -> None:
    """The branch is the main database, or is attached before or after the other database."""
    modes = ["delete", "wal", "memory", "off", "branch"]
    for mode, (branch_index, other_index) in product(modes, [(0, 1), (1, 0), (1, 2), (2, 1)]):
        name, directory = f"{mode}-{branch_index}-{other_index}", tempfile.TemporaryDirectory()
        fork_branch(name)
        paths = [":memory:"] * 3
        paths[branch_index] = format_branch_uri(name)
        paths[other_index] = f"file:{directory.name}/local.db?cache=private"
        if mode == "branch":
            fork_branch(f"{name}-other")
            paths[other_index] = format_branch_uri(f"{name}-other")
        branch, other = (
            ["main", "second", "third"][index] for index in (branch_index, other_index)
        )
        connection = open_databases(*paths)
        connection.executescript(f"""
            PRAGMA {other}.journal_mode = {mode}; PRAGMA {branch}.cache_size = 5;
            CREATE TABLE {other}.outbox AS VALUES (1), (2); CREATE TABLE {branch}.orders(id)
        """)
        copy, delete = "INSERT INTO orders SELECT * FROM outbox", "DELETE FROM outbox"
        counts = "SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM outbox)"
        # The spill takes the branch's exclusive lock before the other database is written.
        spill = "INSERT INTO orders VALUES (zeroblob(200000))"
        for script in [f"{copy}; {delete}", f"{delete}; {spill}", f"{spill}; {delete}"]:
            transaction = partial(connection.executescript, f"BEGIN; {script}; COMMIT")
            assert get_error_name(transaction), (name, script)
            assert not connection.in_transaction, (name, script)
            for reader in [connection, open_databases(*paths)]:
                assert reader.execute(counts).fetchall() == [(0, 2)], (name, script)
        errors = [
            run_statement(connection, f"PRAGMA {it}.pagefork_error") for it in (branch, other)
        ]
        assert "separate transactions" in str(errors), (name, errors)

        paths[other_index] += "&mode=ro"
        if other_index > 0:
            open_databases(*paths).executescript(f"BEGIN IMMEDIATE; {copy}; COMMIT")
        else:
            connection.executescript(f"BEGIN; {copy}; COMMIT")
        connection.executescript(f"{delete}; {spill}; VACUUM {branch}; VACUUM {other}")
        assert open_databases(*paths).execute(counts).fetchall() == [(3, 0)], name


def retry_refused_commit_of_empty_branch() -> None:
    """SQLite's change counter keeps its value when a rollback empties the file."""
    directory = tempfile.TemporaryDirectory()
    connection = open_databases(format_branch_uri("main"), f"{directory.name}/local.db")
    connection.executescript(
        "PRAGMA second.journal_mode = wal; CREATE TABLE second.t AS VALUES (1)"
    )
    move = "BEGIN; CREATE TABLE orders AS SELECT * FROM t; DELETE FROM t; COMMIT"
    for _ in range(3):
        assert get_error_name(lambda: connection.executescript(move)) == "SQLITE_IOERR"
        assert connection.execute("SELECT count(*) FROM t").fetchall() == [(1,)]
    connection.execute("CREATE TABLE orders AS SELECT * FROM t")
    assert query_hrana("SELECT count(*) FROM orders") == [["1"]]


def report_refused_combinations() -> None:
    query_hrana("CREATE TABLE orders(id)")
    uri, directory = format_branch_uri("main"), tempfile.TemporaryDirectory()
    spill = "PRAGMA second.cache_size = 5; INSERT INTO orders VALUES (zeroblob(200000))"
    for paths, script, expected_name in [
        ([f"{directory.name}/a.db", uri], "BEGIN EXCLUSIVE", "SQLITE_IOERR_LOCK"),
        (
            [f"{directory.name}/a.db", uri],
            f"BEGIN; {spill}; CREATE TABLE t(a)",
            "SQLITE_CONSTRAINT_COMMITHOOK",
        ),
        (
            [uri, f"{directory.name}/a.db", f"{directory.name}/b.db"],
            "BEGIN; CREATE TABLE second.t(a); CREATE TABLE third.t(a)",
            "SQLITE_CANTOPEN",
        ),
    ]:
        connection = open_databases(*paths)
        assert (
            get_error_name(partial(connection.executescript, f"{script}; COMMIT")) == expected_name
        )
        assert run_statement(connection, "SELECT * FROM t") == "no such table: t"
    assert query_hrana("SELECT count(*) FROM orders") == [["0"]]


def refuse_shared_cache() -> None:
    connection = connect(parameters="&cache=shared")
    connection.executescript("CREATE TABLE t(a); BEGIN; INSERT INTO t VALUES (1)")
    connect(parameters="&cache=shared").close()
    assert get_error_name(connection.commit) == "SQLITE_IOERR"
    assert "cache=private" in get_error_text(connection)
    assert connection.execute("SELECT count(*) FROM t").fetchall() == [(0,)]


def attach_in_exclusive_mode() -> None:
    query_hrana("CREATE TABLE t(a)")
    attach = f"ATTACH 'file:{os.environ['DATABASE_URL']}?vfs=pagefork' AS branch"
    pragma = "PRAGMA locking_mode = exclusive"
    transaction = f"BEGIN; SELECT * FROM t; {pragma}; COMMIT"
    for first, second in [(pragma, attach), (attach, pragma), (attach, transaction)]:
        with tempfile.NamedTemporaryFile() as file:
            connection = sqlite3.connect(file.name, uri=True, isolation_level=None)
            connection.executescript(first)
            traced_statements: list[str] = []
            connection.set_trace_callback(traced_statements.append)
            connection.executescript(second)
            for _ in range(3):
                (row_id,) = query_hrana("INSERT INTO t VALUES (0) RETURNING rowid")[0]
                assert connection.execute("SELECT count(*) FROM t").fetchall() == [(int(row_id),)]
            assert connection.execute("PRAGMA main.locking_mode").fetchall() == [("exclusive",)]
            assert traced_statements.count("SELECT count(*) FROM t") == 3


def recreate_tenant() -> None:
    """Both tenants reach the same timeline, LSN and schema cookie."""
    query_hrana("CREATE TABLE t AS SELECT 'old' AS a")
    connection = connect(parameters=f"&token={os.environ['ADMIN_TOKEN']}")
    for _ in range(2):
        assert connection.execute("SELECT * FROM t").fetchall() == [("old",)]
    call_api("DELETE", "/v1/tenants/acme?purge=true")
    call_api("POST", "/v1/tenants", {"name": "acme"})
    query_hrana("CREATE TABLE t AS SELECT 'new' AS b")
    connection.execute("INSERT INTO t(b) VALUES ('added')")
    assert query_hrana("SELECT b FROM t") == [["new"], ["added"]]


def begin_read_of_large_branch(branch: str, parameters: str = "") -> sqlite3.Connection:
    """Returns a transaction that has not read the pages of the table `t`."""
    fork_branch(branch)
    query_hrana(f"CREATE TABLE t AS {SERIES.format(5000)} SELECT randomblob(1000) FROM n", branch)
    connection = connect(branch, parameters)
    connection.executescript("BEGIN; SELECT * FROM sqlite_schema")
    return connection


def read_replaced_branches() -> None:
    connections = [begin_read_of_large_branch(it) for it in ("reset", "deleted", "purged")]
    temporary_writer = connect("reset")
    temporary_writer.executescript("BEGIN; SELECT * FROM sqlite_schema")
    large_writer = begin_read_of_large_branch("spilled")
    large_writer.execute("INSERT INTO t VALUES (randomblob(5000000))")
    unchanged_connection = begin_read_of_large_branch("unchanged")
    query_hrana("CREATE TABLE t (value)")
    call_api("POST", f"{BRANCHES_PATH}/reset/reset", {"source": "main"})
    call_api("POST", f"{BRANCHES_PATH}/spilled/reset", {"source": "main"})
    call_api("DELETE", f"{BRANCHES_PATH}/deleted")
    call_api("DELETE", f"{BRANCHES_PATH}/purged?purge=true")
    time.sleep(VALIDATION_INTERVAL_SECONDS)
    for connection in connections:
        for _ in range(2):
            assert get_error_name(partial(connection.execute, COUNT_ROWS)) == "SQLITE_ABORT"
            insert_row = partial(connection.execute, "INSERT INTO t VALUES (1)")
            assert get_error_name(insert_row) == "SQLITE_ABORT"
        assert connection.in_transaction
        connection.rollback()
    copy_count = partial(temporary_writer.execute, f"CREATE TEMP TABLE counts AS {COUNT_ROWS}")
    assert get_error_name(copy_count) == "SQLITE_IOERR_READ"
    for _ in range(2):
        insert_row = partial(temporary_writer.execute, "INSERT INTO t VALUES (1)")
        assert get_error_name(insert_row) == "SQLITE_IOERR_LOCK"
    for sql in (COUNT_ROWS, "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (1)"):
        assert str(get_error_name(partial(large_writer.execute, sql))).startswith("SQLITE_IOERR")
    assert query_hrana("SELECT * FROM t", "reset") == []
    assert connections[0].execute(COUNT_ROWS).fetchall() == [(0,)]
    assert unchanged_connection.execute(COUNT_ROWS).fetchall() == [(5000,)]


def read_cached_pages_after_reset() -> None:
    fork_branch("work")
    query_hrana("CREATE TABLE t AS VALUES (1)", "work")
    writer = connect("work")
    connections = [connect("work"), open_databases(":memory:", format_branch_uri("work")), writer]
    for connection in connections:
        connection.executescript(f"PRAGMA mmap_size = 0; BEGIN; {COUNT_ROWS}")
    writer.execute("DELETE FROM t")
    call_api("POST", f"{BRANCHES_PATH}/work/reset", {"source": "main"})
    time.sleep(VALIDATION_INTERVAL_SECONDS)
    for connection in connections:
        for _ in range(2):
            assert get_error_name(partial(connection.execute, COUNT_ROWS)) == "SQLITE_ABORT"
        assert connection.in_transaction
    assert get_error_name(writer.commit) == "SQLITE_IOERR"
    query_hrana("CREATE TABLE t AS VALUES (1), (2)", "work")
    for connection in connections:
        connection.rollback()
        assert connection.execute(COUNT_ROWS).fetchall() == [(2,)]


def write_after_reset() -> None:
    """The program continues after each error, as the sqlite3 shell does."""
    query_hrana("CREATE TABLE t(a)")
    fork_branch("work")
    for connection, begin in product(
        [connect("work"), open_databases(":memory:", format_branch_uri("work"))],
        ["BEGIN", "SAVEPOINT s"],
    ):
        connection.executescript(f"{begin}; {COUNT_ROWS}")
        call_api("POST", f"{BRANCHES_PATH}/work/reset", {"source": "main"})
        for sql in ["INSERT OR ROLLBACK INTO t VALUES (1)", "INSERT INTO t VALUES (2)"]:
            assert get_error_name(partial(connection.execute, sql)) == "SQLITE_ABORT"
        connection.execute("COMMIT")
        assert query_hrana("SELECT * FROM t", "work") == []
        connection.execute("INSERT INTO t VALUES (3)")
        assert query_hrana("SELECT * FROM t", "work") == [["3"]]


def serialize_after_reset() -> None:
    connection = begin_read_of_large_branch("work")
    expected_image = connect("work").serialize()
    call_api("POST", f"{BRANCHES_PATH}/work/reset", {"source": "main"})
    time.sleep(VALIDATION_INTERVAL_SECONDS)
    assert get_error_name(partial(connection.execute, COUNT_ROWS)) == "SQLITE_ABORT"
    assert connection.serialize() == expected_image, "the image differs from the snapshot"

    connections = [
        begin_read_of_large_branch("shared", "&cache=shared"),
        connect("shared", "&cache=shared"),
    ]
    expected_image = connect("shared").serialize()
    call_api("POST", f"{BRANCHES_PATH}/shared/reset", {"source": "main"})
    time.sleep(VALIDATION_INTERVAL_SECONDS)
    assert connections[0].serialize() == expected_image, "the shared cache's image differs"


def read_with_revoked_token() -> None:
    token = call_api("POST", "/v1/tenants/acme/tokens", {"access": "read"})
    connection = begin_read_of_large_branch("work", f"&token={token['token']}")
    call_api("DELETE", f"/v1/tenants/acme/tokens/{token['id']}")
    time.sleep(MAX_REVOCATION_DELAY_SECONDS)
    for _ in range(2):
        assert get_error_name(partial(connection.execute, COUNT_ROWS)) == "SQLITE_AUTH"


def terminate_lock_holder() -> None:
    query_hrana("CREATE TABLE t(a)")
    connection, path = connect(), "/v1/tenants/acme/sessions"
    connection.executescript("BEGIN IMMEDIATE; INSERT INTO t VALUES (1)")
    [session] = call_api("GET", path)["sessions"]
    assert (session["state"], session["holds_write_lock"]) == ("idle_in_transaction", True)
    assert call_api("DELETE", f"{path}/{session['id']}")
    query_hrana("INSERT INTO t VALUES (2)")
    assert get_error_name(connection.commit) is not None
    assert connection.execute("SELECT a FROM t").fetchall() == [(2,)]


def survive_restart() -> None:
    idle, writer = connect(), connect()
    idle.execute("CREATE TABLE t AS SELECT 1 AS a")
    writer.executescript("BEGIN; INSERT INTO t VALUES (zeroblob(5000000))")
    print("ready", flush=True)
    input()
    assert str(get_error_name(writer.commit)).startswith("SQLITE_IOERR")
    idle.execute("INSERT INTO t VALUES (2)")
    assert writer.execute("SELECT a FROM t").fetchall() == [(1,), (2,)]


def look_up_stored_columns() -> None:
    """An index on a stored column finds the rows of both connectors through both."""
    connection = connect()
    connection.executescript("""
        CREATE TABLE t(price REAL, rounded AS (coalesce(price, 0)) STORED,
                       label TEXT AS (price > 0.25) STORED);
        CREATE INDEX rounded_index ON t(rounded);
        CREATE INDEX label_index ON t(label);
    """)

    def query_extension(sql: str) -> list[list[str]]:
        return [[str(value) for value in row] for row in connection.execute(sql)]

    connectors = [query_extension, query_hrana]
    writes = [
        f"{SERIES.format(500)} INSERT INTO t SELECT i / 1000.0 FROM n",
        f"{SERIES.format(500)} INSERT INTO t SELECT i * 0.1 FROM n",
        "UPDATE t SET price = price + 0.005 WHERE rowid % 3 = 0",
    ]
    for sql, run_write in product(writes, connectors):
        run_write(sql)
        for column, run_query in product(["rounded", "label"], connectors):
            rows = run_query(f"""
                SELECT count(*), (SELECT count(*) FROM t INDEXED BY {column}_index
                                  WHERE {column} = source.{column})
                FROM t AS source NOT INDEXED GROUP BY {column}
            """)
            assert rows
            assert all(scan_count == lookup_count for scan_count, lookup_count in rows), sql
            assert run_query("PRAGMA integrity_check") == [["ok"]]


def back_up_over_expression_index() -> None:
    """The source is smaller, so the backup truncates the index's root page without reading it."""
    is_same_version = query_hrana("SELECT sqlite_version()") == [[sqlite3.sqlite_version]]
    create_table = "CREATE TABLE t(price REAL)"
    create_index = "CREATE INDEX computed ON t(round(price, 2))"
    query_hrana(create_table)
    query_hrana(f"{SERIES.format(5000)} INSERT INTO t SELECT i / 1000.0 FROM n")
    query_hrana(create_index)
    source = sqlite3.connect(":memory:")
    source.executescript(f"{create_table}; {create_index}; INSERT INTO t VALUES (1.005)")
    error_name = get_error_name(lambda: source.backup(connect()))
    expected = (None, [["1"]]) if is_same_version else ("SQLITE_IOERR", [["5000"]])
    assert (error_name, query_hrana(COUNT_ROWS)) == expected


def read_attached_branch_after_busy() -> None:
    """A trace callback disables the extension's profile callback until the next shared lock."""
    query_hrana("CREATE TABLE t(a)")
    connection = open_databases(":memory:", format_branch_uri("main"))
    connection.execute("BEGIN")
    connection.execute(COUNT_ROWS).fetchall()
    connection.set_trace_callback(lambda _: None)
    query_hrana("INSERT INTO t VALUES (1)")
    assert get_error_name(lambda: connection.execute("INSERT INTO t VALUES (2)")) == "SQLITE_BUSY"
    connection.execute("ROLLBACK")
    connection.execute("PRAGMA locking_mode = exclusive").fetchall()
    connection.execute(COUNT_ROWS).fetchall()
    query_hrana("INSERT INTO t VALUES (3)")
    assert connection.execute(COUNT_ROWS).fetchall() == [(2,)]


def back_up_wal_database() -> None:
    directory, connection = tempfile.TemporaryDirectory(), connect()
    source = sqlite3.connect(f"{directory.name}/source.db")
    source.executescript("PRAGMA journal_mode = wal; CREATE TABLE t AS VALUES (1)")
    source.backup(connection)
    connection.execute("INSERT INTO t VALUES (2)")
    assert query_hrana(COUNT_ROWS) == [["2"]]


def sync_vacuum_output() -> None:
    """A preloaded library prints the path of each file that the shell syncs."""
    source = """
        #include <filesystem>
        #include <iostream>
        extern "C" int fsync(int descriptor) {
            std::cout << std::filesystem::read_symlink("/dev/fd/" + std::to_string(descriptor));
            return 0;
        }
        extern "C" int fdatasync(int descriptor) { return fsync(descriptor); }
    """
    directory = tempfile.TemporaryDirectory()
    library_path = f"{directory.name}/sync.so"
    compiler = ["g++", "-std=c++17", "-shared", "-fPIC", "-xc++", "-", "-o", library_path]
    subprocess.run(compiler, input=source, text=True, check=True)
    commands = [
        f".load {os.environ['PAGEFORK_EXTENSION']}",
        f".open {format_branch_uri('main')}",
        f"CREATE TABLE t(a); VACUUM INTO '{directory.name}/copy.db'",
    ]
    environment = os.environ | {"LD_PRELOAD": library_path}
    output = subprocess.check_output(["sqlite3", ":memory:", *commands], env=environment, text=True)
    assert query_hrana(COUNT_ROWS) == [["0"]]
    assert '/copy.db"' in output, output


def repeat_failed_release() -> None:
    query_hrana("CREATE TABLE t(a)")
    call_api("PATCH", "/v1/tenants/acme", {"quota": {"max_storage_bytes": 1}})
    attaching_connection = sqlite3.connect(":memory:", uri=True, isolation_level=None, timeout=100)
    attaching_connection.execute("ATTACH ? AS branch", [format_branch_uri("main")])
    release = "/* comment */ -- comment\n release work"
    for connection, first_sql, next_sql, rollback_statements in product(
        [connect(), attaching_connection],
        ["SELECT 1", "CREATE TEMP TABLE scratch(a)"],
        [release, "COMMIT", "END"],
        [["ROLLBACK"], ["ROLLBACK TO work", release]],
    ):
        for sql in ["SAVEPOINT work", first_sql, "INSERT INTO t VALUES (randomblob(20000))"]:
            connection.execute(sql).fetchall()
        assert get_error_name(partial(connection.execute, release)) == "SQLITE_FULL"
        connection.execute("PRAGMA pagefork_error").fetchall()
        if rollback_statements == ["ROLLBACK"]:
            connection.execute("INSERT INTO t VALUES (1)")
        assert get_error_name(partial(connection.execute, next_sql)) == "SQLITE_INTERRUPT", next_sql
        for sql in rollback_statements:
            connection.execute(sql)
        assert not connection.in_transaction
        assert connection.execute(COUNT_ROWS).fetchall() == [(0,)]


def fail_outermost_release(connection: sqlite3.Connection) -> None:
    for sql in ['SAVEPOINT "Ä--b"', "INSERT INTO t VALUES (0)", "SAVEPOINT savepoint_2"]:
        connection.execute(sql)
    connection.execute("INSERT INTO t VALUES (randomblob(400000))")
    assert get_error_name(partial(connection.execute, "RELEASE [Ä--b]")) == "SQLITE_FULL"


def open_limited_connections() -> list[sqlite3.Connection]:
    query_hrana("CREATE TABLE t AS VALUES (1), (2), (3)")
    call_api("PATCH", "/v1/tenants/acme", {"quota": {"max_storage_bytes": 300_000}})
    return [connect(), open_databases(":memory:", format_branch_uri("main"))]


def roll_back_after_failed_release() -> None:
    partial_rollbacks = [
        ["ROLLBACK TO savepoint_2", "ROLLBACK TO savepoint_2"],
        ["SAVEPOINT [Ä--b]", "ROLLBACK TO [Ä--b]"],
        ["ROLLBACK TRANSACTION 'name' TO savepoint_2"],
    ]
    full_rollbacks = ["ROLLBACK TO'Ä--B';", "rollback transaction a/**/to savepoint [Ä--b] -- c"]
    cases = product(open_limited_connections(), partial_rollbacks, full_rollbacks)
    for value, (connection, statements, full_rollback) in enumerate(cases, 4):
        fail_outermost_release(connection)
        assert run_statement(connection, "ROLLBACK TO unknown") == "no such savepoint: unknown"
        for sql in statements:
            connection.execute(sql)
        for sql in ["RELEASE [Ä--b]", "COMMIT"]:
            assert get_error_name(partial(connection.execute, sql)) == "SQLITE_INTERRUPT", (
                statements
            )
        connection.execute("ROLLBACK TO savepoint_2")
        connection.execute(full_rollback)
        connection.execute("INSERT INTO t VALUES (?)", [value])
        assert connection.in_transaction
        connection.execute("RELEASE [Ä--b]")
        assert query_hrana("SELECT * FROM t") == [[str(it + 1)] for it in range(value)]


def write_after_failed_release() -> None:
    for connection, journal_mode, savepoint in product(
        open_limited_connections(), ["off", "delete"], ["[Ä--b]", "savepoint_2"]
    ):
        connection.execute(f"PRAGMA journal_mode = {journal_mode}").fetchall()
        fail_outermost_release(connection)
        connection.execute("DELETE FROM t")
        connection.execute(f"ROLLBACK TO {savepoint}")
        assert query_hrana(COUNT_ROWS) == [["3"]]
        assert run_statement(connection, "RELEASE [Ä--b]") == "interrupted"
        connection.execute("ROLLBACK")
        assert connection.execute(COUNT_ROWS).fetchall() == [(3,)]


def repeat_failed_release_with_cursor() -> None:
    for connection in open_limited_connections():
        with closing(connection.execute("SELECT * FROM t")):
            fail_outermost_release(connection)
            assert run_statement(connection, "RELEASE [Ä--b]") == "interrupted"
            connection.execute("ROLLBACK")

        fail_outermost_release(connection)
        cursor = connection.execute("SELECT * FROM t")
        for sql in ["RELEASE [Ä--b]", "COMMIT", "END"]:
            assert get_error_name(partial(connection.execute, sql)) == "SQLITE_INTERRUPT", sql
            connection.execute("INSERT INTO t VALUES (0)")
        connection.execute("ROLLBACK")
        assert cursor.fetchall() == [(1,), (2,), (3,)]

        fail_outermost_release(connection)
        connection.set_progress_handler(lambda: 1, 10_000)
        assert get_error_name(connection.commit) == "SQLITE_INTERRUPT"
        connection.rollback()
        long_query = f"{SERIES.format(100_000)} SELECT count(*) FROM n"
        assert run_statement(connection, long_query) == "interrupted"
        assert query_hrana(COUNT_ROWS) == [["3"]]


def fail_release_in_other_database() -> None:
    """A temporary file cannot grow, or the VFS refuses a super-journal."""
    query_hrana("CREATE TABLE t(a)")
    directory, limits = tempfile.TemporaryDirectory(), resource.getrlimit(resource.RLIMIT_FSIZE)
    branch_uri = format_branch_uri("main")
    for paths in [
        [branch_uri, "", ":memory:"],
        [branch_uri, f"{directory.name}/a.db", f"{directory.name}/b.db"],
        [":memory:", "", branch_uri],
    ]:
        connection = open_databases(*paths)
        connection.executescript(f"""
            PRAGMA second.cache_size = 20; SAVEPOINT work; INSERT INTO t VALUES (1);
            CREATE TABLE second.archive AS {SERIES.format(100)} SELECT zeroblob(3500) FROM n;
            CREATE TABLE third.archive(a)
        """)
        release = partial(connection.execute, "RELEASE work")
        resource.setrlimit(resource.RLIMIT_FSIZE, (4096, limits[1]))
        error_name = get_error_name(release)
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        assert error_name, paths
        assert get_error_name(release) == "SQLITE_INTERRUPT", (paths, error_name)
        connection.rollback()
        assert query_hrana(COUNT_ROWS) == [["0"]]


def wait_for_attached_branch() -> None:
    query_hrana("CREATE TABLE t(a)")
    holder, waiter = connect(), open_databases(":memory:", format_branch_uri("main"))
    waiter.execute("PRAGMA busy_timeout = 20")
    for sql in ["INSERT INTO t VALUES (1)", "BEGIN IMMEDIATE"] * 2:
        holder.execute("BEGIN IMMEDIATE")
        assert get_error_name(partial(waiter.execute, sql)) == "SQLITE_BUSY", sql
        holder.execute("ROLLBACK")
    # The next lock is no retry, so it must end the exclusive mode.
    waiter.set_trace_callback(lambda _: None)
    waiter.execute("PRAGMA locking_mode = exclusive").fetchall()
    for row_count in range(3):
        waiter.execute("BEGIN IMMEDIATE")
        assert waiter.execute(COUNT_ROWS).fetchall() == [(row_count,)]
        waiter.execute("COMMIT")
        holder.execute("INSERT INTO t VALUES (1)")


def roll_back_savepoint_after_empty_read() -> None:
    cases = [
        (connect(), "PRAGMA user_version = 2"),
        (connect(), "CREATE TABLE other(a)"),
        (sqlite3.connect(":memory:", uri=True, timeout=100), "PRAGMA branch.user_version = 2"),
    ]
    cases[-1][0].execute("ATTACH ? AS branch", [format_branch_uri("main")])
    query_hrana("CREATE TABLE t AS SELECT 1")
    for connection, sql in [*cases, (connect(), "PRAGMA user_version = 2")]:
        connection.executescript(f"SAVEPOINT work; {sql}; ROLLBACK TO work; RELEASE work")
        assert query_hrana("SELECT name FROM sqlite_schema") == [["t"]], sql


def roll_back_savepoint_after_reset() -> None:
    call_api("POST", BRANCHES_PATH, {"name": "dev", "parent": "main"})
    script = "SAVEPOINT work; CREATE TABLE discarded(a); ROLLBACK TO work; CREATE TABLE kept(a); RELEASE work"
    for first_sql, pragma_sql in [
        ("", ""),
        ("PRAGMA journal_mode = memory;", ""),
        ("PRAGMA journal_mode = delete;", "PRAGMA /* journal_mode */ user_version = 7;"),
    ]:
        connection = connect("dev")
        connection.executescript("PRAGMA journal_mode = truncate; CREATE TABLE t(a)")
        call_api("POST", f"{BRANCHES_PATH}/dev/reset", {"source": "main"})
        connection.executescript(first_sql + script.replace(";", f"; {pragma_sql}", 1))
        assert query_hrana("SELECT name FROM sqlite_schema", "dev") == [["kept"]], first_sql
        assert query_hrana("PRAGMA integrity_check", "dev") == [["ok"]]

    call_api("POST", f"{BRANCHES_PATH}/dev/reset", {"source": "main"})
    connection.executescript("PRAGMA /* journal_mode */ user_version")
    connect("dev").execute("CREATE TABLE t(a)")
    connection.executescript("SAVEPOINT s; PRAGMA user_version = 2; ROLLBACK TO s; RELEASE s")
    assert query_hrana("SELECT name FROM sqlite_schema", "dev") == [["t"]]


def roll_back_savepoint_in_quoted_schema() -> None:
    fork_branch("dev")
    for name in ['"a--b"', "[a/*b]", "`a(b`", "'a''=b'", '"journal_mode="']:
        connection = open_databases(":memory:")
        connection.execute(f"ATTACH ? AS {name}", [format_branch_uri("dev")])
        connection.executescript(f"PRAGMA {name}.journal_mode = truncate; CREATE TABLE {name}.t(a)")
        call_api("POST", f"{BRANCHES_PATH}/dev/reset", {"source": "main"})
        connection.executescript(f"""
            PRAGMA {name}."Journal_Mode"(delete); SAVEPOINT work; PRAGMA {name}.user_version = 7;
            CREATE TABLE {name}.discarded(a); ROLLBACK TO work;
            CREATE TABLE {name}.kept(a); RELEASE work
        """)
        assert query_hrana("SELECT name FROM sqlite_schema", "dev") == [["kept"]], name
        assert query_hrana("PRAGMA integrity_check", "dev") == [["ok"]], name


def roll_back_savepoint_after_page_size_change() -> None:
    connection = connect()
    connect().executescript("PRAGMA page_size = 65536; CREATE TABLE t(a)")
    connection.executescript(
        "SAVEPOINT work; PRAGMA user_version = 2; ROLLBACK TO work; RELEASE work"
    )
    assert query_hrana("SELECT name FROM sqlite_schema") == [["t"]]


def restore_backup_after_empty_read() -> None:
    source, destination = sqlite3.connect(":memory:"), connect()
    source.execute("CREATE TABLE restored(a)")
    query_hrana("CREATE TABLE t(a)")
    source.backup(destination)
    assert query_hrana("SELECT name FROM sqlite_schema") == [["restored"]]


def load_from_second_library() -> None:
    directory, database = tempfile.TemporaryDirectory(), ctypes.c_void_p()
    with open("/proc/self/maps") as mappings:
        path = next(line.split()[-1] for line in mappings if "/libsqlite3.so" in line)
    library, message = (
        ctypes.CDLL(shutil.copy(path, directory.name), os.RTLD_DEEPBIND),
        ctypes.c_char_p(),
    )
    library.sqlite3_open(b":memory:", ctypes.byref(database))
    library.sqlite3_enable_load_extension(database, 1)
    extension_path = os.environb[b"PAGEFORK_EXTENSION"]
    library.sqlite3_load_extension(database, extension_path, None, ctypes.byref(message))
    assert b"load a copy" in (message.value or b"")


def run_sqlalchemy_recipe() -> None:
    """Runs the manual's lines for branch names whose URLs have percent-encoded characters."""
    with open("../../docs/guide/sqlite-extension.md") as manual:
        recipe = "".join(line for line in manual if line.startswith("engine"))
    for name in ["fix/issue#12", "m%61in"]:
        variables = {"url": call_api("POST", BRANCHES_PATH, {"name": name})["url"]}
        exec(f"import sqlalchemy\n{recipe}", variables)  # noqa: S102
        with variables["engine"].begin() as connection:
            connection.exec_driver_sql("CREATE TABLE t(a)")
    assert query_hrana("SELECT name FROM sqlite_schema") == []


if __name__ == "__main__":
    load_extension()
    globals()[sys.argv[1]](*sys.argv[2:])
