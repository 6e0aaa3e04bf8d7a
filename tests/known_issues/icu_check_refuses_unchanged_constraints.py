"""An ICU upgrade that changes the result of no constraint or index makes a branch refuse connections.

The cluster restarts from ICU 75 to ICU 78. All data is ASCII. Arguments select branches. With --control, ICU does not change.
"""

import psycopg
from harness import ARGUMENTS, IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster
from postgres_support import EARLIER_POSTGRES_DIRECTORY, create_branch, create_tenant, run_sql

EARLIER_FLAGS = ("--postgres-bin-dir", EARLIER_POSTGRES_DIRECTORY)
SESSION_SCHEMA = """CREATE SCHEMA app; SET search_path = app; CREATE FUNCTION has_at(text) RETURNS bool IMMUTABLE RETURN $1 ~ '@';
CREATE FUNCTION is_valid(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN has_at($1); END';
CREATE TABLE users (email text)"""
SQL_BY_BRANCH = {
    "replaced-function": """CREATE FUNCTION is_valid(text) RETURNS bool IMMUTABLE RETURN true;
        CREATE TABLE users (name text CHECK (is_valid(name))); INSERT INTO users VALUES ('a');
        CREATE OR REPLACE FUNCTION is_valid(text) RETURNS bool IMMUTABLE RETURN length($1) > 3""",
    "constraint-search-path": f"{SESSION_SCHEMA}; ALTER TABLE users ADD CHECK (is_valid(email)); INSERT INTO users VALUES ('a@b')",
    "index-search-path": f"{SESSION_SCHEMA}; CREATE INDEX ON users (is_valid(email)); INSERT INTO users VALUES ('a@b')",
}


def main() -> None:
    errors, branches = {}, ARGUMENTS or list(SQL_BY_BRANCH)
    with create_temporary_directory() as directory:
        with start_cluster(*EARLIER_FLAGS, data_directory=directory / "cluster") as cluster:
            create_tenant(cluster, "shop", 18)
            for branch in branches:
                create_branch(cluster, "shop", branch)
                run_sql(cluster, "shop", branch, SQL_BY_BRANCH[branch])
        with start_cluster(*(EARLIER_FLAGS if IS_CONTROL else ()), data_directory=directory / "cluster") as cluster:
            for branch in branches:
                try:
                    run_sql(cluster, "shop", branch, "SELECT 1")
                except psycopg.OperationalError as error:
                    if "former versions: " not in str(error):
                        raise
                    errors[branch] = str(error).rpartition("former versions: ")[2]
    check_promise(not errors, f"connection errors={errors}")


run_script(main)
