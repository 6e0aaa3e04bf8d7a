"""After an instance exceeds its memory limit, the next connection fails instead of recovering it.

Needs root and cgroups. With --control, the client waits for 3 s before it connects.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster
from postgres_support import create_tenant, open_session, run_sql

ATTEMPT_COUNT = 4
ALLOCATE_MEMORY = "SELECT length(value), pg_sleep(3) FROM (SELECT repeat('x', 150000000 + random()::int) AS value OFFSET 0) AS large"


def reconnect_after_crash(cluster: Cluster, session: psycopg.Connection) -> str | None:
    """Returns the error of the login that follows the end of the session."""
    try:
        session.execute(ALLOCATE_MEMORY)
    except psycopg.Error:
        time.sleep(3 if IS_CONTROL else 0)
        try:
            run_sql(cluster, "shop", "main", "SELECT 1")
        except psycopg.OperationalError as error:
            return str(error).rpartition("FATAL:")[2].strip()
    return None


def main() -> None:
    with start_cluster("--postgres-memory-limit", "256MiB") as cluster, ThreadPoolExecutor() as executor:
        create_tenant(cluster, "shop", 18)
        errors, ended_count = [], 0
        for _ in range(ATTEMPT_COUNT):
            sessions = [open_session(cluster, "shop") for _ in range(2)]
            errors += filter(None, executor.map(lambda session: reconnect_after_crash(cluster, session), sessions))
            ended_count += sum(session.closed for session in sessions)
            for session in sessions:
                session.close()
            time.sleep(1)
        assert ended_count > 0, "no session exceeded the memory limit"
        check_promise(not errors, f"{len(errors)} of {ended_count} logins after the end of a session failed: {sorted(set(errors))}")


run_script(main)
