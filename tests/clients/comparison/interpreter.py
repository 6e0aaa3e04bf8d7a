"""Usage: interpreter.py libsql|turso_serverless DATABASE PROGRAMS_FILE

tests/system/sqlite/hrana/client_comparison.rs describes the input and the output.
"""

import json
import os
import sqlite3
import sys
from pathlib import Path

import libsql
import turso_serverless

DRIVER_NAME, DATABASE, PROGRAMS_PATH = sys.argv[1:]


def open_connection():
    driver = libsql if DRIVER_NAME == "libsql" else turso_serverless
    if "://" in DATABASE:
        return driver.connect(DATABASE, auth_token=os.environ["DATABASE_TOKEN"])
    # turso_serverless opens no file, and has the interface of sqlite3.
    connection = (libsql if driver is libsql else sqlite3).connect(DATABASE)
    connection.executescript("PRAGMA foreign_keys = ON; PRAGMA synchronous = OFF")
    return connection


def run_call(connection, method, sql):
    match method:
        case "execute" | "query":
            return connection.execute(sql).fetchall() or []
        case "script":
            connection.cursor().executescript(sql)
        case "connection_script":
            connection.executescript(sql)
        case _:
            getattr(connection, method)()
    return []


for program in json.loads(Path(PROGRAMS_PATH).read_text()):
    connection, results = open_connection(), []
    for method, statements in program:
        try:
            result = run_call(connection, method, "; ".join(statements))
        except (ValueError, libsql.Error, sqlite3.Error, turso_serverless.Error):
            result = "error"
        results.append((result, connection.in_transaction))
    connection.close()
    print(results)
