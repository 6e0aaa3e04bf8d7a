#!/usr/bin/env python3
"""Stores unlogged tables with the last release that has them: generate.py PAGEFORK_BINARY

Writes backup.tar.xz, a backup with one tenant for each major version. `main` has stopped cleanly, and `running` is
a position of its running server. Run it as root, with psycopg installed. It takes several minutes.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import psycopg

BINARY_PATH = Path(sys.argv[1]).resolve()
OUTPUT_DIRECTORY = Path(__file__).resolve().parent
PORT = 7771
MAJOR_VERSIONS = [15, 18]
SESSION_COUNT = 3
BATCH_ROW_COUNT = 100_000
# The WAL that the tests write stays below the counter too.
COUNTER_MARGIN = 8_000_000


def run_pagefork(*arguments: object) -> None:
    subprocess.run([BINARY_PATH, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def run_sql(tenant: str, *statements: str, database: str = "postgres") -> object:
    """Returns the first value of the last statement."""
    options = {"user": f"{tenant}~main", "dbname": database, "password": os.environ["PAGEFORK_TOKEN"]}
    with psycopg.connect(host="127.0.0.1", port=PORT, autocommit=True, **options) as connection:
        for statement in statements:
            cursor = connection.execute(statement)
        return cursor.fetchone()[0] if cursor.description else None


@contextmanager
def run_cluster() -> Iterator[None]:
    command = [BINARY_PATH, "up", "--data-dir=data", f"--listen=127.0.0.1:{PORT}"]
    Path("data/cluster.json").unlink(missing_ok=True)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as cluster:
        try:
            while not Path("data/cluster.json").exists():
                assert cluster.poll() is None, "the cluster did not start"
                time.sleep(0.1)
            os.environ.update(PAGEFORK_URL=f"http://127.0.0.1:{PORT}", PAGEFORK_TOKEN=Path("data/admin-token").read_text().strip())
            yield
        finally:
            cluster.terminate()


def advance_unlogged_lsn(tenant: str) -> None:
    """Each insertion into an unlogged GiST index adds 1 to the counter of its page LSNs, which then exceeds the WAL's position."""
    position = int(run_sql(tenant, "SELECT pg_current_wal_insert_lsn() - '0/0'"))
    batch_count = (position + COUNTER_MARGIN) // (BATCH_ROW_COUNT * SESSION_COUNT) + 1

    def insert_points(table: str) -> None:
        batch = [f"INSERT INTO {table} SELECT point(1, 1) FROM generate_series(1, {BATCH_ROW_COUNT})", f"TRUNCATE {table}"]
        run_sql(tenant, f"CREATE UNLOGGED TABLE {table} (location point)", f"CREATE INDEX ON {table} USING gist (location)")
        run_sql(tenant, *batch * batch_count, f"DROP TABLE {table}")

    with ThreadPoolExecutor(SESSION_COUNT) as executor:
        list(executor.map(insert_points, [f"points{index}" for index in range(SESSION_COUNT)]))


def create_tenant(major_version: int) -> None:
    tenant = f"version-{major_version}"
    run_pagefork("tenant", "create", tenant, "--engine=postgres", "--postgres-version", major_version)
    advance_unlogged_lsn(tenant)
    run_sql(tenant, "CREATE DATABASE closed STRATEGY file_copy")
    run_sql(tenant, "CREATE UNLOGGED TABLE items AS SELECT generate_series(1, 40) AS id", database="closed")
    run_sql(tenant, "ALTER DATABASE closed SET local_preload_libraries = absent", "ALTER DATABASE closed ALLOW_CONNECTIONS false")
    lsn = run_sql(tenant, (OUTPUT_DIRECTORY / "schema.sql").read_text(), "SELECT pagefork_lsn()")
    run_pagefork("branch", "create", tenant, "running", "--lsn", lsn)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        with run_cluster(), ThreadPoolExecutor() as executor:
            list(executor.map(create_tenant, MAJOR_VERSIONS))
        with run_cluster():
            run_pagefork("backup", "create", "backup")
        archive_path = OUTPUT_DIRECTORY / "backup.tar.xz"
        subprocess.run(["tar", "--create", "--sort=name", "--use-compress-program=xz -9e", "--directory=backup", "-f", archive_path, "."], check=True)


main()
