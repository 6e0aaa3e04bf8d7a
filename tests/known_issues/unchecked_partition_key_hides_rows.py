"""After a change of glibc, a row outside its partition fails connections, or queries still find it.

Needs root. The partition key's function calls another through the search_path that the application sets in its sessions.
With --control, that call names the schema, so the node can evaluate the key.
"""

import psycopg
from backup_support import SINGLE_NODES
from glibc_support import NEW_LETTER, replace_glibc
from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster
from postgres_support import create_tenant, open_session, run_sql

SESSION_OPTIONS = "-c search_path=app"
SCHEMA = f"""CREATE SCHEMA app;
CREATE FUNCTION has_letter(text) RETURNS bool IMMUTABLE RETURN $1 ~ '[[:alpha:]]';
CREATE FUNCTION is_name(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN {"app." if IS_CONTROL else ""}has_letter($1); END';
CREATE TABLE users (name text) PARTITION BY LIST (is_name(name));
CREATE TABLE named_users PARTITION OF users FOR VALUES IN (true);
CREATE TABLE other_users PARTITION OF users FOR VALUES IN (false);
INSERT INTO users VALUES ('a'), ('1'), ('{NEW_LETTER}')"""


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster(*SINGLE_NODES, data_directory=directory / "cluster") as cluster:
            create_tenant(cluster, "shop", 15)
            run_sql(cluster, "shop", "main", SCHEMA, options=SESSION_OPTIONS)
        replace_glibc()
        with start_cluster(*SINGLE_NODES, data_directory=directory / "cluster") as cluster:
            try:
                session = open_session(cluster, "shop", options=SESSION_OPTIONS)
            except psycopg.OperationalError as error:
                if "former versions" not in str(error) and "users" not in str(error):
                    raise
                print(f"refused: {error}")
                return
            with session:
                [(expected_count,)] = session.execute("SELECT count(*) FILTER (WHERE is_name(name)) FROM users")
                [(row_count,)] = session.execute("SELECT count(*) FROM users WHERE is_name(name)")
            check_promise(row_count == expected_count, f"WHERE is_name(name) found {row_count} rows, and a full scan {expected_count}")


run_script(main)
