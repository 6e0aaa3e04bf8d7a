"""After a change of glibc, queries rely on no partition bound that the node could not check.

Needs root. With --control, the table has no row whose key changes.
"""

from backup_support import SINGLE_NODES
from glibc_support import NEW_LETTER, replace_glibc
from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster
from postgres_support import create_tenant, open_session, run_sql

SESSION_OPTIONS = "-c search_path=app"
SCHEMA = f"""CREATE SCHEMA app;
CREATE FUNCTION count_matches(text) RETURNS integer IMMUTABLE RETURN regexp_count($1, '[[:alpha:]]');
CREATE FUNCTION count_letters(text) RETURNS integer IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN count_matches($1); END';
CREATE TABLE users (name text) PARTITION BY RANGE (count_letters(name));
CREATE TABLE short_names PARTITION OF users FOR VALUES FROM (0) TO (3);
CREATE TABLE long_names PARTITION OF users FOR VALUES FROM (3) TO (100);
CREATE INDEX ON users (count_letters(name));
INSERT INTO users VALUES ('a'), ('abc'), ('abcd'), ('{"1" if IS_CONTROL else NEW_LETTER * 9}')"""


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster(*SINGLE_NODES, data_directory=directory / "cluster") as cluster:
            create_tenant(cluster, "shop", 15)
            run_sql(cluster, "shop", "main", SCHEMA, options=SESSION_OPTIONS)
        replace_glibc()
        with start_cluster(*SINGLE_NODES, data_directory=directory / "cluster") as cluster:
            with open_session(cluster, "shop", options=SESSION_OPTIONS) as session:
                session.execute("CREATE DATABASE copy TEMPLATE postgres")
                session.execute("REINDEX TABLE users")
                [(max_letter_count,)] = session.execute("SELECT count_letters(name) FROM users ORDER BY 1 DESC LIMIT 1")
            with open_session(cluster, "shop", options=SESSION_OPTIONS, dbname="copy") as session:
                letter_counts = [count for (count,) in session.execute("SELECT count_letters(name) FROM users")]
                [(row_count,)] = session.execute("SELECT count(*) FROM users WHERE count_letters(name) >= 3")
            expected = (max(letter_counts), sum(count >= 3 for count in letter_counts))
            check_promise(
                (max_letter_count, row_count) == expected,
                f"ORDER BY DESC LIMIT 1 gives {max_letter_count} and the copy finds {row_count} rows; a full scan gives {expected}",
            )


run_script(main)
