"""Runs Alembic on the branch of `pagefork branch run`."""

import os
import sqlite3

import sqlalchemy
from alembic import context

branch_url = os.environ["DATABASE_URL"]
if branch_url.startswith("postgresql:"):
    url = sqlalchemy.make_url(branch_url).set(drivername="postgresql+psycopg")
else:
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(os.environ["PAGEFORK_EXTENSION"])
    query = {"vfs": "pagefork", "uri": "true"}
    url = sqlalchemy.URL.create("sqlite", database=f"file:{branch_url}", query=query)

with sqlalchemy.create_engine(url).begin() as connection:
    context.configure(connection=connection)
    context.run_migrations()
