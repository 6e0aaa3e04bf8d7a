"""Usage: idle_client.py DRIVER URL commit|abort

Leaves two connections idle, one of them in a transaction, until a line arrives on standard input.
tests/system/sqlite/hrana/stock_clients.rs provides the cluster and DATABASE_TOKEN.
"""

import os
import sys
from importlib import import_module
from unittest import TestCase

driver_name, url, expected_outcome = sys.argv[1:]
driver = import_module(driver_name)
idle_connection = driver.connect(url, auth_token=os.environ["DATABASE_TOKEN"])
writing_connection = driver.connect(url, auth_token=os.environ["DATABASE_TOKEN"])
idle_connection.execute("SELECT 1").fetchall()
writing_connection.execute("INSERT INTO items VALUES (1, 'before')")

print("idle", flush=True)
sys.stdin.readline()


def finish_transaction() -> None:
    writing_connection.execute("INSERT INTO items VALUES (2, 'after')")
    writing_connection.commit()


if expected_outcome == "commit":
    finish_transaction()
else:
    # libsql reuses its baton after a lost response, so the lost request can have been a COMMIT.
    expected_error = "outcome_unknown" if driver_name == "libsql" else "transaction was aborted"
    TestCase().assertRaisesRegex(Exception, expected_error, finish_transaction)
    writing_connection.rollback()
idle_connection.execute("INSERT INTO items VALUES (3, 'idle client')")
idle_connection.commit()
writing_connection.execute("INSERT INTO items VALUES (4, 'writing client')")
writing_connection.commit()
