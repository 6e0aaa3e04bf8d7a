"""After an ICU upgrade, a valid partition whose key has text and a domain over an enum locks its branch out.

The deparsed bound does not parse, because no operator accepts the domain. With --control, the key has the enum itself.
"""

import psycopg
from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster
from postgres_support import EARLIER_POSTGRES_DIRECTORY, create_tenant, run_sql

SCHEMA = f"""CREATE TYPE color AS ENUM ('red'); CREATE DOMAIN paint AS color;
CREATE TABLE cars (body {"color" if IS_CONTROL else "paint"}, name text) PARTITION BY RANGE (body, name);
CREATE TABLE first_cars PARTITION OF cars FOR VALUES FROM ('red', 'a') TO ('red', 'm')"""


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster("--postgres-bin-dir", EARLIER_POSTGRES_DIRECTORY, data_directory=directory / "cluster") as cluster:
            create_tenant(cluster, "shop", 18)
            run_sql(cluster, "shop", "main", SCHEMA)
        with start_cluster(data_directory=directory / "cluster") as cluster:
            try:
                run_sql(cluster, "shop", "main", "SELECT 1")
            except psycopg.OperationalError as error:
                check_promise("operator does not exist" not in str(error), f"a valid branch refuses connections: {error}")
                raise


run_script(main)
