"""SQLAlchemy's ORM, connection pool and reflection on the extension."""

import os
from concurrent.futures import ThreadPoolExecutor

from sqlalchemy import URL, create_engine, inspect, select, update
from sqlalchemy.exc import IntegrityError
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column

from extension_loader import load_extension


class Base(DeclarativeBase):
    pass


class Account(Base):
    __tablename__ = "accounts"
    id: Mapped[int] = mapped_column(primary_key=True)
    name: Mapped[str] = mapped_column(unique=True)
    balance: Mapped[int] = mapped_column(default=100)


load_extension()
url = os.environ["DATABASE_URL"]
query = {"vfs": "pagefork", "uri": "true", "timeout": "100"}
engine = create_engine(URL.create("sqlite", database=f"file:{url}", query=query))
Base.metadata.create_all(engine)
assert inspect(engine).get_table_names() == ["accounts"]


def transfer_one(_: int) -> None:
    with Session(engine) as session, session.begin():
        for name, amount in [("Ada", -1), ("Bob", 1)]:
            statement = update(Account).filter_by(name=name)
            session.execute(statement.values(balance=Account.balance + amount))


with Session(engine) as session:
    session.add_all([Account(name="Ada"), Account(name="Bob")])
    session.commit()
    session.add_all([Account(name="Eve"), Account(name="Ada")])
    try:
        session.commit()
    except IntegrityError:
        session.rollback()
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(transfer_one, range(30)))
    assert list(session.scalars(select(Account.balance).order_by(Account.id))) == [70, 130]
