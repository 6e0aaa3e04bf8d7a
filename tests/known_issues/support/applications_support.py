"""Shared setup of the scripts that move applications in and out."""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import psycopg
from harness import Cluster, create_temporary_directory

POSTGRES_BIN_DIRECTORIES = {15: Path("/usr/lib/postgresql/15/bin"), 18: Path("/opt/postgresql-18/bin")}


def format_url(cluster: Cluster, user_name: str, password: str = "", database: str = "postgres") -> str:
    """user_name is TENANT~BRANCH or TENANT~BRANCH~~ROLE. The default password is the admin token."""
    return f"postgresql://{user_name}:{password or cluster.admin_token}@{urlsplit(cluster.url).netloc}/{database}"


def run_sql(url: str, *statements: str) -> list[tuple[Any, ...]]:
    """Runs statements in one new session in autocommit mode, and returns the rows of the last one."""
    with psycopg.connect(url, autocommit=True, connect_timeout=90) as session:
        for statement in statements:
            cursor = session.execute(statement)
        return cursor.fetchall() if cursor.description else []


@contextmanager
def start_local_postgres(major_version: int) -> Iterator[str]:
    """Yields the connection string, without dbname, of a stock server that listens only on a Unix socket."""
    with create_temporary_directory() as directory:
        shutil.chown(directory, "postgres")

        def run_program(name: str, *arguments: str | Path) -> None:
            command = [POSTGRES_BIN_DIRECTORIES[major_version] / name, "--pgdata", directory / "data", *arguments]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL, user="postgres", cwd=directory)

        run_program("initdb", "--auth", "trust", "--locale", "C.UTF-8", "--no-sync")
        run_program("pg_ctl", "--options", f"-h '' -k {directory}", "--log", directory / "log", "start")
        try:
            yield f"host={directory} user=postgres"
        finally:
            run_program("pg_ctl", "--mode", "immediate", "stop")
