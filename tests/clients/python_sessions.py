"""The session of Python's libsql, in the cases that the comparison with a local file omits.

tests/system/sqlite/hrana/stock_clients.rs provides the cluster and the environment variables.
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


class SessionTest(unittest.TestCase):
    def setUp(self) -> None:
        self.connection = open_connection()
        self.addCleanup(self.connection.close)
        self.connection.cursor().executescript(SCHEMA)

    def test_keep_counters_after_commit(self) -> None:
        with self.connection:
            self.connection.execute(INSERT_PARENT)
        rows = self.connection.execute("SELECT last_insert_rowid()").fetchall()
        self.assertEqual(rows, [(2,)])

    def test_abort_after_rollback_by_cursor(self) -> None:
        with suppress(ValueError):
            sql = "INSERT OR ROLLBACK INTO parents VALUES (1) RETURNING id"
            self.connection.execute(sql).fetchall()
        with self.assertRaisesRegex(ValueError, "TRANSACTION_ABORTED"):
            self.connection.execute(INSERT_PARENT)
        self.connection.rollback()
        self.connection.execute(INSERT_PARENT)
        self.assertEqual(query_ids("parents"), [1])
        self.connection.commit()
        self.assertEqual(query_ids("parents"), [1, 2])

    def test_release_the_lock_of_a_failed_script(self) -> None:
        self.connection.executescript(f"BEGIN; {INSERT_PARENT}; {INSERT_DUPLICATE}; COMMIT")
        open_connection().cursor().executescript("INSERT INTO parents VALUES (3)")
        self.assertRaisesRegex(ValueError, "TRANSACTION_ABORTED", self.connection.commit)
        self.assertEqual(query_ids("parents"), [1, 3])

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


unittest.main()
