"""Expects the quick start's table `users`, with the row 'Ada'. No test sees another's changes."""

from sqlite3 import Connection


def list_names(database: Connection) -> list[str]:
    return [name for (name,) in database.execute("SELECT name FROM users ORDER BY 1").fetchall()]


def test_delete_every_user(database: Connection) -> None:
    database.execute("DELETE FROM users")
    database.commit()
    assert list_names(database) == []


def test_add_user(database: Connection) -> None:
    database.execute("INSERT INTO users VALUES (?)", ("Grace",))
    database.commit()
    assert list_names(database) == ["Ada", "Grace"]
