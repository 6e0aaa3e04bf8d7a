"""A throttled tenant's pg_prewarm fills the FUSE mount's queue of background reads, which stalls another tenant.

The argument is a major version, 18 by default. With --control, pg_prewarm has the mode `read` instead of `prefetch`.
"""

import time
from contextlib import ExitStack, closing

import psycopg
from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster
from postgres_support import create_branch, create_tenant, open_session, run_sql
from recovery_support import MAJOR_VERSION

# Their product exceeds the mount's limit of 65,535 background requests. The table has 94 MiB.
FORK_COUNT = 8
PAGE_COUNT = 12000
READ_PAGES_PER_SECOND = 100
DEFAULT_READ_PAGES_PER_SECOND = 250000
QUEUE_FILL_SECONDS = 10
MAX_JOB_SECONDS = 5
LOGIN_TIMEOUT_SECONDS = 40


def set_read_quota(cluster: Cluster, pages_per_second: int) -> None:
    cluster.call_api("PATCH", "/v1/tenants/busy", {"quota": {"read_pages_per_second": pages_per_second}})


def measure_quiet_job(cluster: Cluster, branch: str) -> float:
    """Returns the seconds that a new fork of the quiet tenant needs to start and to scan its table."""
    create_branch(cluster, "quiet", branch, ttl_seconds=600)
    start_time = time.monotonic()
    try:
        run_sql(cluster, "quiet", branch, "SELECT count(*) FROM items", node_index=1, connect_timeout=LOGIN_TIMEOUT_SECONDS)
    except psycopg.errors.ConnectionTimeout:
        pass
    return time.monotonic() - start_time


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster, ExitStack() as stack:
        for tenant, page_count in (("quiet", 100), ("busy", PAGE_COUNT)):
            create_tenant(cluster, tenant, MAJOR_VERSION)
            with open_session(cluster, tenant) as session:
                session.execute("CREATE EXTENSION pg_prewarm; CREATE TABLE items (padding char(500)) WITH (fillfactor = 10)")
                session.execute(f"INSERT INTO items SELECT '' FROM generate_series(1, {page_count})")
                session.execute("CHECKPOINT; CREATE UNLOGGED SEQUENCE persist_barrier")
        # The second query node has none of the pages in its cache.
        sessions = []
        for fork_index in range(FORK_COUNT):
            create_branch(cluster, "busy", f"report{fork_index}")
            sessions.append(stack.enter_context(closing(open_session(cluster, "busy", f"report{fork_index}", node_index=1))))
            sessions[-1].execute("SELECT pg_prewarm('items', 'read', 'main', 0, 0)")
        set_read_quota(cluster, READ_PAGES_PER_SECOND)
        stack.callback(set_read_quota, cluster, DEFAULT_READ_PAGES_PER_SECOND)
        time.sleep(2)

        baseline_seconds = measure_quiet_job(cluster, "baseline")
        for session in sessions:
            session.pgconn.send_query(f"SELECT pg_prewarm('items', '{'read' if IS_CONTROL else 'prefetch'}')".encode())
        time.sleep(QUEUE_FILL_SECONDS)
        job_seconds = measure_quiet_job(cluster, "job")
        description = f"a job of the quiet tenant takes {job_seconds:.1f} s, against {baseline_seconds:.1f} s before"
        check_promise(job_seconds < MAX_JOB_SECONDS, description)
        print(description)


run_script(main)
