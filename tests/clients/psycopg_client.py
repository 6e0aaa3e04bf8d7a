"""Uses psycopg on the branch at DATABASE_URL, with the token in PGPASSWORD."""

import os

import psycopg

URL = os.environ["DATABASE_URL"]
COPIED_ROW_COUNT = 50_000


def check_transactions(connection: psycopg.Connection) -> None:
    connection.execute("CREATE TABLE accounts (id integer PRIMARY KEY, balance bigint, data bytea)")
    with connection.transaction():
        connection.execute("INSERT INTO accounts VALUES (%s, %s), (%s, %s)", [-1, 70, -2, 130])
        with connection.transaction(force_rollback=True):
            connection.execute("DELETE FROM accounts")
    row = connection.execute("SELECT sum(balance) FROM accounts", prepare=True).fetchone()
    assert row == (200,), row


def check_bulk_transfers(connection: psycopg.Connection) -> None:
    with connection.cursor().copy("COPY accounts (id, balance) FROM STDIN") as copy:
        for account_id in range(COPIED_ROW_COUNT):
            copy.write_row((account_id, 0))
    with connection.pipeline():
        for account_id in range(500):
            connection.execute("UPDATE accounts SET balance = 1 WHERE id = %s", [account_id])
    with connection.transaction(), connection.cursor(name="balances") as cursor:
        cursor.execute("SELECT balance FROM accounts WHERE id >= 0")
        cursor.itersize = 5000
        assert sum(balance for (balance,) in cursor) == 500
    data = os.urandom(5_000_000)
    query = "UPDATE accounts SET data = %b WHERE id = 0 RETURNING data"
    assert connection.execute(query, [data], binary=True).fetchone() == (data,)


def check_notifications(connection: psycopg.Connection) -> None:
    connection.execute("LISTEN events")
    with psycopg.connect(URL, autocommit=True) as sender:
        sender.execute("NOTIFY events, 'größe'")
        (notification,) = connection.notifies(timeout=100, stop_after=1)
        assert notification.payload == "größe"
        assert sender.execute("SELECT pg_backend_pid()").fetchone() == (notification.pid,)
        assert "//_pooled~" in URL or notification.pid == sender.info.backend_pid


with psycopg.connect(URL, autocommit=True) as main_connection:
    check_transactions(main_connection)
    check_bulk_transfers(main_connection)
    check_notifications(main_connection)
