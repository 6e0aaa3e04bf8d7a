"""After an ICU upgrade, a row that is valid only with its writer's search_path locks its branch out.

The check resolves get_max_length() as `postgres` does, but `app` has written the row. With --control, the call names its schema.
"""

import psycopg
from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster
from postgres_support import EARLIER_POSTGRES_DIRECTORY, create_tenant, run_sql

SCHEMA = f"""CREATE ROLE app; GRANT app TO postgres; CREATE SCHEMA app AUTHORIZATION app;
CREATE FUNCTION public.get_max_length() RETURNS int IMMUTABLE RETURN 1;
CREATE FUNCTION app.get_max_length() RETURNS int IMMUTABLE RETURN 10;
CREATE FUNCTION is_short(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN length($1) <= {"app." if IS_CONTROL else ""}get_max_length(); END';
SET ROLE app; CREATE TABLE users (name text CHECK (is_short(name))); INSERT INTO users VALUES ('ann')"""


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster("--postgres-bin-dir", EARLIER_POSTGRES_DIRECTORY, data_directory=directory / "cluster") as cluster:
            create_tenant(cluster, "shop", 18)
            run_sql(cluster, "shop", "main", SCHEMA)
        with start_cluster(data_directory=directory / "cluster") as cluster:
            try:
                run_sql(cluster, "shop", "main", "SELECT 1")
            except psycopg.OperationalError as error:
                check_promise("violates constraint" not in str(error), f"a valid branch refuses connections: {error}")
                raise


run_script(main)
