"""An ICU upgrade that changes no constraint's result makes a branch refuse connections.

The cluster restarts from ICU 75 to ICU 78. All data is ASCII. Arguments select branches. --control omits each branch's last statement.
"""

import psycopg
from harness import ARGUMENTS, IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster
from postgres_support import EARLIER_POSTGRES_DIRECTORY, create_branch, create_tenant, run_sql

STATEMENTS_BY_BRANCH = {
    "renamed-label": [
        "CREATE TYPE kind AS ENUM ('person', 'system', 'test')",
        "CREATE TABLE users (name text, kind kind, CHECK (kind::text IN ('system', 'test') OR name IS NOT NULL))",
        "INSERT INTO users VALUES (NULL, 'system')",
        "ALTER TYPE kind RENAME VALUE 'system' TO 'service'",
    ],
    "two-writers": [
        "CREATE ROLE app; GRANT app TO postgres; CREATE SCHEMA app AUTHORIZATION app",
        "CREATE FUNCTION public.get_length() RETURNS int IMMUTABLE RETURN 1",
        "CREATE FUNCTION app.get_length() RETURNS int IMMUTABLE RETURN 3",
        "CREATE FUNCTION has_length(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN length($1) = get_length(); END'",
        "SET ROLE app; CREATE TABLE users (name text CHECK (has_length(name))); INSERT INTO users VALUES ('ann'); RESET ROLE",
        "INSERT INTO app.users VALUES ('a')",
    ],
}


def main() -> None:
    errors, branches = {}, ARGUMENTS or list(STATEMENTS_BY_BRANCH)
    with create_temporary_directory() as directory:
        with start_cluster("--postgres-bin-dir", EARLIER_POSTGRES_DIRECTORY, data_directory=directory / "cluster") as cluster:
            create_tenant(cluster, "shop", 18)
            for branch in branches:
                create_branch(cluster, "shop", branch)
                run_sql(cluster, "shop", branch, *STATEMENTS_BY_BRANCH[branch][: -1 if IS_CONTROL else None])
        with start_cluster("--postgres-bin-dir", "/opt/postgresql-18/bin", data_directory=directory / "cluster") as cluster:
            for branch in branches:
                try:
                    run_sql(cluster, "shop", branch, "SELECT 1")
                except psycopg.OperationalError as error:
                    if "violates constraint" not in str(error):
                        raise
                    errors[branch] = str(error).rpartition(": ")[2]
    check_promise(not errors, f"connection errors={errors}")


run_script(main)
