"""A branch of 0.1.0 keeps a stale index on a PL/pgSQL function if glibc changes before its first start under a later release.

glibc 2.39 replaces Debian 12's 2.36 in a private mount namespace. Only the former classifies U+11F04 as a letter.
With --control, the branch starts once before that change.
"""

from glibc_support import replace_glibc
from harness import (
    FIRST_RELEASE_BINARY,
    IS_CONTROL,
    check_promise,
    create_temporary_directory,
    run_script,
    start_cluster,
)
from postgres_support import run_sql

SCHEMA = """CREATE FUNCTION has_letter(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN $1 ~ '[[:alpha:]]'; END $$;
CREATE TABLE users (name text); CREATE INDEX ON users (name) WHERE has_letter(name);
INSERT INTO users VALUES ('\U00011f04')"""
COUNT_ROWS = "SELECT count(*) FROM users WHERE has_letter(name)"


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster(binary=FIRST_RELEASE_BINARY, data_directory=directory / "cluster") as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "shop", "engine": "postgres"}, timeout=120)
            run_sql(cluster, "shop", "main", SCHEMA)
        if IS_CONTROL:
            with start_cluster(data_directory=directory / "cluster") as cluster:
                run_sql(cluster, "shop", "main", "SELECT 1")
        replace_glibc()
        with start_cluster(data_directory=directory / "cluster") as cluster:
            [(expected_count,)] = run_sql(cluster, "shop", "main", "SET enable_indexscan = off; SET enable_bitmapscan = off", COUNT_ROWS)
            [(row_count,)] = run_sql(cluster, "shop", "main", "SET enable_seqscan = off", COUNT_ROWS)
            check_promise(row_count == expected_count, f"expected {expected_count} rows from the index, got {row_count}")


run_script(main)
