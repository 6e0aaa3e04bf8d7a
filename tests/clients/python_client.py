"""Usage: python_client.py libsql|turso_serverless

tests/system/sqlite/hrana/stock_clients.rs provides the cluster and the environment variables.
"""

import os
import sys
from importlib import import_module
from unittest import TestCase

SERIES_QUERY = """
    WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 20000) SELECT n FROM s
"""
checks = TestCase()
driver = import_module(sys.argv[1])


def open_connection(variable_name):
    return driver.connect(os.environ[variable_name], auth_token=os.environ["DATABASE_TOKEN"])


def query_balances(connection):
    rows = connection.execute("SELECT balance FROM accounts ORDER BY id").fetchall()
    return [balance for (balance,) in rows]


def transfer_amount(connection, amount):
    """Leaves the implicit transaction open."""
    sql = "UPDATE accounts SET balance = balance + ? WHERE id = ?"
    connection.execute(sql, (-amount, 1))
    connection.execute(sql, (amount, 2))


first, second, alternating = map(
    open_connection, ["FIRST_NODE_URL", "SECOND_NODE_URL", "PROXY_URL"]
)
checks.assertEqual(first.execute("SELECT name FROM items").fetchall(), [("inherited",)])

first.executescript("""
    CREATE TABLE accounts (id INTEGER PRIMARY KEY, owner TEXT UNIQUE);
    ALTER TABLE accounts ADD COLUMN balance INTEGER NOT NULL DEFAULT 100;
    CREATE INDEX accounts_by_balance ON accounts (balance);
""")
second.executemany("INSERT INTO accounts (owner) VALUES (?)", [("ada",), ("bob",)])
second.commit()
with checks.assertRaisesRegex((ValueError, driver.Error), "UNIQUE constraint failed"):
    first.execute("INSERT INTO accounts (owner) VALUES ('ada')")
first.rollback()
checks.assertEqual(query_balances(first), [100, 100])

# A pragma lasts as long as its connection, so the DELETE does not cascade.
alternating.cursor().executescript("""
    CREATE TABLE cards (account_id REFERENCES accounts ON DELETE CASCADE);
    INSERT INTO cards VALUES (1);
""")
alternating.execute("PRAGMA foreign_keys = OFF")
alternating.execute("DELETE FROM accounts")
checks.assertEqual(alternating.execute("SELECT * FROM cards").fetchall(), [(1,)])
alternating.rollback()

values = (None, -(2**63), 0.1 + 0.2, "a\0\x85\u2028\u2029分支😀", b"\x00\xff")
checks.assertEqual(second.execute("SELECT ?, ?, ?, ?, ?", values).fetchone(), values)

transfer_amount(alternating, 99)
alternating.rollback()
transfer_amount(alternating, 30)
checks.assertTrue(alternating.in_transaction)
# The cursor is still open when the connection runs its next statement.
series = alternating.execute(SERIES_QUERY)
checks.assertEqual(series.fetchone(), (1,))
checks.assertEqual(query_balances(alternating), [70, 130])
checks.assertEqual(series.fetchall(), [(number,) for number in range(2, 20001)])
checks.assertEqual(query_balances(second), [100, 100])
alternating.commit()
checks.assertEqual(query_balances(second), [70, 130])
