"""After a change of glibc, a table whose key cannot be enforced refuses writes.

Needs root. Release 0.1.0 creates a unique index on codes without their letters. The cluster is upgraded together with glibc,
which makes two rows duplicates. A third row's key is then inserted again. With --control, the first pair is absent.
"""

import psycopg
from backup_support import SINGLE_NODES
from glibc_support import NEW_LETTER, replace_glibc
from harness import FIRST_RELEASE_BINARY, IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster
from postgres_support import run_sql

KEY_SQL = "regexp_replace(code, '[[:alpha:]]', '', 'g')"


def main() -> None:
    first_binary = FIRST_RELEASE_BINARY
    with create_temporary_directory() as directory:
        with start_cluster(*SINGLE_NODES, binary=first_binary, data_directory=directory / "cluster") as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "shop", "engine": "postgres", "postgres_version": 15}, timeout=120)
            codes = [f"{NEW_LETTER}1", f"{NEW_LETTER}2", *([] if IS_CONTROL else ["a1"])]
            schema = f"CREATE TABLE invoices (code text); CREATE UNIQUE INDEX invoices_number ON invoices ({KEY_SQL})"
            run_sql(cluster, "shop", "main", schema, *[f"INSERT INTO invoices VALUES ('{code}')" for code in codes])
        replace_glibc()
        with start_cluster(*SINGLE_NODES, data_directory=directory / "cluster") as cluster:
            try:
                rows = run_sql(
                    cluster, "shop", "main", "INSERT INTO invoices VALUES ('a2')", f"SELECT code FROM invoices WHERE {KEY_SQL} || '' = '2'"
                )
            except psycopg.Error as error:
                if "invoices_number" not in str(error):
                    raise
                print(f"refused: {error}")
                return
            check_promise(len(rows) == 1, f"the unique index accepted a new duplicate of the key '2': {rows!a}")


run_script(main)
