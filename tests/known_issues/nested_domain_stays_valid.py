"""After a change of glibc, a stored value violates its domain's constraint, which stays marked as valid.

Needs root. The constraint passes its value as another domain. With --control, it passes the value as text.
"""

from backup_support import SINGLE_NODES
from glibc_support import NEW_LETTER, replace_glibc
from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster
from postgres_support import create_tenant, run_sql

BASE_TYPE = "text" if IS_CONTROL else "label"
SCHEMA = f"""CREATE DOMAIN label AS text;
CREATE FUNCTION has_letter({BASE_TYPE}) RETURNS bool IMMUTABLE RETURN $1 ~ '[[:alpha:]]';
CREATE DOMAIN code AS {BASE_TYPE} CONSTRAINT no_letter CHECK (NOT has_letter(VALUE));
CREATE TABLE items (id code);
INSERT INTO items VALUES ('{NEW_LETTER}')"""
QUERY = "SELECT has_letter(id), convalidated FROM items, pg_constraint WHERE conname = 'no_letter'"


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster(*SINGLE_NODES, data_directory=directory / "cluster") as cluster:
            create_tenant(cluster, "shop", 15)
            run_sql(cluster, "shop", "main", SCHEMA)
        replace_glibc()
        with start_cluster(*SINGLE_NODES, data_directory=directory / "cluster") as cluster:
            [(has_letter, is_valid)] = run_sql(cluster, "shop", "main", QUERY)
            assert has_letter, "glibc was not replaced"
            check_promise(not is_valid, "a stored value violates the constraint no_letter, which has convalidated=true")


run_script(main)
