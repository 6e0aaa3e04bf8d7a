"""A PostgreSQL tenant that has used up its reserve for deletions stores little more.

TRUNCATE is never refused, and each one writes WAL. --control runs it once.
"""

from contextlib import suppress

import psycopg
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, open_session

RANDOM_BYTES_SQL = "(SELECT string_agg(sha512(int8send(id * 24 + part)), '') FROM generate_series(1, 24) AS part)"
TRUNCATE_COUNT = 1 if IS_CONTROL else 3000


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "shop", 18, quota={"max_storage_bytes": 24 << 20})
        with open_session(cluster, "shop") as session:
            session.execute(f"CREATE TABLE items AS SELECT id, {RANDOM_BYTES_SQL} FROM generate_series(1, 4000) AS id")
            with suppress(psycopg.errors.DiskFull):
                for _ in range(100):
                    session.execute("VACUUM FULL items")
                raise AssertionError("the reserve was not used up")
            [(position,)] = session.execute("SELECT pg_current_wal_lsn()::text")
            with suppress(psycopg.errors.DiskFull):
                session.execute(f"DO 'BEGIN FOR n IN 1..{TRUNCATE_COUNT} LOOP TRUNCATE items; COMMIT; END LOOP; END'")
            [(wal_bytes,)] = session.execute(f"SELECT pg_current_wal_lsn() - '{position}'")
        check_promise(wal_bytes < 1 << 20, f"TRUNCATE committed {wal_bytes} bytes of WAL beyond the reserve")


run_script(main)
