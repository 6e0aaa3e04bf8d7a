"""After an ICU upgrade, branches in which no row violates anything refuse every connection.

Each branch has one ordinary schema or setting. The cluster restarts from ICU 75 to ICU 78. With --control, it restarts with ICU 75.
The argument many_indexes adds a slower case with 12,000 indexes.
"""

import psycopg
from harness import ARGUMENTS, IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster
from postgres_support import EARLIER_POSTGRES_DIRECTORY, create_branch, create_tenant, run_sql

STATEMENTS_BY_BRANCH = {
    "plain": ["CREATE TABLE users (name text PRIMARY KEY CHECK (name <> ''))"],
    "long-check": [
        """DO $$ BEGIN EXECUTE format('CREATE TABLE users (zone varchar(64) CHECK (zone IN (%s)))',
            (SELECT string_agg(quote_literal(name), ',') FROM pg_timezone_names)); END $$"""
    ],
    "search-path": [
        "CREATE SCHEMA app",
        "ALTER DATABASE postgres SET search_path = public, app",
        "SET search_path = public, app",
        "CREATE FUNCTION app.fold_case(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)'",
        "CREATE FUNCTION app.is_folded(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN fold_case($1) = $1; END'",
        "CREATE TABLE users (name text CHECK (is_folded(name)))",
        "INSERT INTO users VALUES ('ann')",
    ],
    "transaction-timeout": [
        "CREATE TABLE users AS SELECT md5(id::text) AS name FROM generate_series(1, 100000) AS id",
        *['CREATE INDEX ON users (name COLLATE "de-x-icu")'] * 10,
        "ALTER DATABASE postgres SET transaction_timeout = '500ms'",
    ],
    "latin1": ["CREATE DATABASE legacy ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0"],
}
if "many_indexes" in ARGUMENTS:
    STATEMENTS_BY_BRANCH["many-indexes"] = [
        f"CREATE TABLE t{index} (a varchar(9) UNIQUE, b varchar(9) UNIQUE, c varchar(9) UNIQUE)" for index in range(4000)
    ]


def main() -> None:
    errors = {}
    with create_temporary_directory() as directory:
        with start_cluster("--postgres-bin-dir", EARLIER_POSTGRES_DIRECTORY, data_directory=directory / "cluster") as cluster:
            create_tenant(cluster, "shop", 18)
            for branch, statements in STATEMENTS_BY_BRANCH.items():
                create_branch(cluster, "shop", branch)
                run_sql(cluster, "shop", branch, *statements)
            statements = ["CREATE TABLE sizes (name text CHECK (name IN ('groß', 'klein')))", "INSERT INTO sizes VALUES ('groß')"]
            run_sql(cluster, "shop", "latin1", *statements, dbname="legacy")
        bin_directory = EARLIER_POSTGRES_DIRECTORY if IS_CONTROL else "/opt/postgresql-18/bin"
        with start_cluster("--postgres-bin-dir", bin_directory, data_directory=directory / "cluster") as cluster:
            for branch in STATEMENTS_BY_BRANCH:
                for _ in range(2):
                    try:
                        run_sql(cluster, "shop", branch, "SELECT 1")
                        errors.pop(branch, None)
                        break
                    except psycopg.OperationalError as error:
                        errors[branch] = str(error).rpartition("former versions: ")[2]
    check_promise(not errors, f"these valid branches refuse connections: {errors}")


run_script(main)
