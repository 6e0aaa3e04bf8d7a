"""A PostgreSQL export succeeds without a unique index that is marked as invalid, but still refuses duplicates.

CREATE UNIQUE INDEX CONCURRENTLY times out in its last phase, in which it waits for an older snapshot. --control has no such snapshot.
"""

from contextlib import suppress

import psycopg
from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, open_session, run_sql


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        create_tenant(cluster, "shop", 18)
        with open_session(cluster, "shop") as session, suppress(psycopg.errors.LockNotAvailable):
            session.execute("CREATE TABLE users AS SELECT 1 AS id")
            if not IS_CONTROL:
                session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            run_sql(cluster, "shop", "main", "SET lock_timeout = '1s'", "CREATE UNIQUE INDEX CONCURRENTLY users_key ON users (id)")
        assert run_sql(cluster, "shop", "main", "SELECT indisready FROM pg_index WHERE indrelid = 'users'::regclass") == [(True,)]
        export = cluster.run_command("export", "shop", "main", "-", check=False)
        if export.returncode and "users_key" in export.stderr:
            print(f"refused: {export.stderr}")
            return
        export.check_returncode()
        check_promise("users_key" in export.stdout, f"the export exits with 0 and lacks the index users_key; stderr={export.stderr!r}")


run_script(main)
