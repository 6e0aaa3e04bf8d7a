"""After an ICU upgrade, a hash-partitioned table misses rows and accepts duplicate primary keys.

The key has a case-insensitive ICU collation, so its hash is that of ICU's sort key. The cluster restarts from ICU 75 to ICU 78.
Correct results and a refused connection that names the table are both accepted. With --control, it restarts with ICU 75.
"""

import psycopg
from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster
from postgres_support import EARLIER_POSTGRES_DIRECTORY, create_tenant, open_session, run_sql

ROW_COUNT = 200
INSERT_SQL = f"INSERT INTO users SELECT 'user' || id || '@example.com' FROM generate_series(1, {ROW_COUNT}) AS id ON CONFLICT DO NOTHING"


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster("--postgres-bin-dir", EARLIER_POSTGRES_DIRECTORY, data_directory=directory / "cluster") as cluster:
            create_tenant(cluster, "shop", 18)
            run_sql(
                cluster,
                "shop",
                "main",
                "CREATE COLLATION case_insensitive (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
                "CREATE TABLE users (email text COLLATE case_insensitive PRIMARY KEY) PARTITION BY HASH (email)",
                *[f"CREATE TABLE users_{index} PARTITION OF users FOR VALUES WITH (MODULUS 4, REMAINDER {index})" for index in range(4)],
                INSERT_SQL,
            )
        bin_directory = EARLIER_POSTGRES_DIRECTORY if IS_CONTROL else "/opt/postgresql-18/bin"
        with start_cluster("--postgres-bin-dir", bin_directory, data_directory=directory / "cluster") as cluster:
            try:
                session = open_session(cluster, "shop")
            except psycopg.OperationalError as error:
                if "users" in str(error):
                    return
                raise
            with session:
                queries = [f"SELECT count(*) FROM users WHERE email = 'user{index + 1}@example.com'" for index in range(ROW_COUNT)]
                found_count = sum(session.execute(query).fetchone()[0] for query in queries)
                duplicate_count = session.execute(INSERT_SQL).rowcount
    check_promise(
        (found_count, duplicate_count) == (ROW_COUNT, 0),
        f"lookups by primary key found {found_count} of {ROW_COUNT} rows, and {duplicate_count} duplicate keys were accepted",
    )


run_script(main)
