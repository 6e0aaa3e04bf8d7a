"""The transaction state of Python's libsql after a failed script or commit.

crates/cli/tests/hrana/stock_clients.rs provides the cluster and the environment variables.
"""

import os
import unittest
from contextlib import suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, HTTPServer
from multiprocessing import get_context
from urllib.parse import urlsplit

import libsql

DATABASE_URL = urlsplit(os.environ["DATABASE_URL"])
SCHEMA = """
    DROP TABLE IF EXISTS children;
    DROP TABLE IF EXISTS parents;
    CREATE TABLE parents (id INTEGER PRIMARY KEY);
    CREATE TABLE children (id REFERENCES parents ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED);
    INSERT INTO parents VALUES (1);
    INSERT INTO children VALUES (1);
"""
INSERT_DUPLICATE = "INSERT INTO parents VALUES (1)"
INSERT_PARENT = "INSERT INTO parents VALUES (2)"


def open_connection(url: str = DATABASE_URL.geturl()) -> libsql.Connection:
    return libsql.connect(url, auth_token=os.environ["DATABASE_TOKEN"])


def query_ids(table: str) -> list[int]:
    rows = open_connection().execute(f"SELECT id FROM {table} ORDER BY id").fetchall()
    return [row_id for (row_id,) in rows]


class CommitTimeoutHandler(BaseHTTPRequestHandler):
    """Forwards each request, and replaces the status of a COMMIT with 504."""

    def do_POST(self) -> None:
        request_body = self.rfile.read(int(self.headers["Content-Length"]))
        upstream = HTTPConnection(DATABASE_URL.netloc)
        upstream.request("POST", self.path, request_body, dict(self.headers))
        response = upstream.getresponse()
        response_body = response.read()
        upstream.close()
        self.send_response_only(504 if b"COMMIT" in request_body else response.status)
        self.send_header("Content-Length", str(len(response_body)))
        self.end_headers()
        self.wfile.write(response_body)


class TransactionTest(unittest.TestCase):
    def setUp(self) -> None:
        self.connection = open_connection()
        self.addCleanup(self.connection.close)
        self.connection.cursor().executescript(SCHEMA)

    def check_aborted_commit(self) -> None:
        self.assertRaisesRegex(ValueError, "TRANSACTION_ABORTED", self.connection.commit)
        self.assertEqual(query_ids("parents"), [1])

    def check_aborted_write(self) -> None:
        with self.assertRaisesRegex(ValueError, "TRANSACTION_ABORTED"):
            self.connection.execute(INSERT_PARENT)

    def check_next_transaction(self) -> None:
        self.connection.execute(INSERT_PARENT)
        self.assertEqual(query_ids("parents"), [1])
        self.connection.commit()
        self.assertEqual(query_ids("parents"), [1, 2])

    def check_next_script(self) -> None:
        self.connection.executescript(INSERT_PARENT)
        self.assertEqual(query_ids("parents"), [1, 2])

    def fail_commit(self) -> None:
        self.connection.execute("INSERT INTO children VALUES (2)")
        self.assertRaisesRegex(ValueError, "FOREIGN KEY", self.connection.commit)

    def test_script_with_open_savepoint(self) -> None:
        with self.assertRaisesRegex(ValueError, "would end at once"):
            self.connection.cursor().executescript(f"SAVEPOINT s; {INSERT_PARENT}")
        self.connection.rollback()
        self.connection.executescript(f"SAVEPOINT s; {INSERT_PARENT}")
        self.check_aborted_commit()
        self.check_next_transaction()

    def test_failed_script_with_own_transaction(self) -> None:
        for failing_sql in (INSERT_DUPLICATE, "INSERT INTO children VALUES (3)"):
            script = f"BEGIN; {INSERT_PARENT}; {failing_sql}; COMMIT"
            self.assertRaises(ValueError, self.connection.cursor().executescript, script)
            self.assertFalse(self.connection.in_transaction)
            self.connection.execute(f"{INSERT_PARENT} RETURNING id").fetchall()
            self.connection.rollback()
        self.check_next_transaction()

    def test_script_after_rollback_by_cursor(self) -> None:
        with suppress(ValueError):
            sql = "INSERT OR ROLLBACK INTO parents VALUES (1) RETURNING id"
            self.connection.execute(sql).fetchall()
        self.check_next_script()

    def test_script_that_commits_before_refused_pragma(self) -> None:
        with self.connection:
            self.connection.execute(INSERT_PARENT)
            self.connection.executescript("COMMIT; PRAGMA foreign_keys = OFF")
        self.assertEqual(query_ids("parents"), [1, 2])

    def test_script_that_commits_before_refused_savepoint(self) -> None:
        with self.connection:
            self.connection.execute(INSERT_PARENT)
            self.connection.executescript("COMMIT; SAVEPOINT s")
        self.assertEqual(query_ids("parents"), [1, 2])

    def test_failed_script_without_changes(self) -> None:
        self.connection.executescript(
            f"BEGIN; CREATE TABLE IF NOT EXISTS parents (id); {INSERT_DUPLICATE}; COMMIT"
        )
        self.check_next_transaction()

    def test_script_that_skips_rollback(self) -> None:
        self.connection.execute(INSERT_PARENT)
        self.connection.executescript(f"DELETE FROM children; {INSERT_DUPLICATE}; ROLLBACK")
        self.check_aborted_write()
        self.check_aborted_commit()
        self.check_next_transaction()
        self.assertEqual(query_ids("children"), [1])

    def test_script_that_skips_commit(self) -> None:
        self.connection.execute(INSERT_PARENT)
        self.connection.executescript(f"{INSERT_DUPLICATE}; COMMIT")
        self.connection.executescript("INSERT INTO parents VALUES (3); COMMIT")
        self.assertEqual(query_ids("parents"), [1, 2, 3])

    def test_script_after_failed_commit(self) -> None:
        self.fail_commit()
        self.check_next_script()
        self.assertEqual(query_ids("children"), [1])

    def test_begin_after_failed_commit(self) -> None:
        self.fail_commit()
        self.connection.execute("BEGIN")
        self.check_next_transaction()

    def test_rollback_after_lost_commit_response(self) -> None:
        with HTTPServer(("127.0.0.1", 0), CommitTimeoutHandler) as proxy:
            # The client holds the global interpreter lock during a request.
            get_context("fork").Process(target=proxy.serve_forever, daemon=True).start()
            connection = open_connection(f"http://127.0.0.1:{proxy.server_port}{DATABASE_URL.path}")
            connection.execute(INSERT_PARENT)
            self.assertRaisesRegex(ValueError, "504", connection.commit)
            self.assertRaisesRegex(ValueError, "BATON_REUSED", connection.execute, "SELECT 1")
            connection.rollback()
            self.assertEqual(connection.execute("SELECT count(*) FROM parents").fetchall(), [(2,)])

    def test_script_that_only_disables_foreign_keys(self) -> None:
        self.connection.executescript("PRAGMA foreign_keys = OFF")
        self.connection.execute("DELETE FROM parents")
        self.connection.execute(INSERT_DUPLICATE)
        self.connection.commit()
        self.assertEqual(query_ids("children"), [1])


unittest.main()
