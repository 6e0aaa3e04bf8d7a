"""After an ICU upgrade, a branch serves a value that violates its domain's constraint, if that passes VALUE as another domain.

U+A7CB has a lowercase form since Unicode 16, which ICU 75 lacks. With --control, ICU does not change.
"""

from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster
from postgres_support import EARLIER_POSTGRES_DIRECTORY, create_tenant, run_sql

SCHEMA = """CREATE DOMAIN label AS text;
CREATE FUNCTION is_lowercase(label) RETURNS bool IMMUTABLE RETURN $1 = lower($1 COLLATE "und-x-icu");
CREATE DOMAIN login AS label CHECK (is_lowercase(VALUE));
CREATE TABLE users (name login); INSERT INTO users VALUES ('\ua7cb')"""
EARLIER_FLAGS = ("--postgres-bin-dir", EARLIER_POSTGRES_DIRECTORY)


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster(*EARLIER_FLAGS, data_directory=directory / "cluster") as cluster:
            create_tenant(cluster, "shop", 18)
            run_sql(cluster, "shop", "main", SCHEMA)
        with start_cluster(*(EARLIER_FLAGS if IS_CONTROL else ()), data_directory=directory / "cluster") as cluster:
            [(row_count,)] = run_sql(cluster, "shop", "main", "SELECT count(*) FROM users WHERE NOT is_lowercase(name)")
            check_promise(row_count == 0, f"{row_count} rows violate the constraint of the domain login")


run_script(main)
