"""A PostgreSQL tenant that has filled its share of the storage disks can still log in, read and DROP.

Usage: full_disks_hang_postgres_logins.py [idle|restart] [15|18] [--control]
Needs root: each storage node gets a small ext4 file system on a loop device. A load runs until it gets 53100. Its instance then stops,
because it is idle or because its query node restarts. With --control, the load's session stays open, so the instance keeps running.
"""

import shutil
import time
from contextlib import ExitStack

import psycopg
from harness import ARGUMENTS, IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster
from postgres_support import create_tenant, open_session, run_sql
from query_node_support import restart_query_node
from storage_support import move_to_small_disk

DISK_MEBIBYTES = 260
LOGIN_TIMEOUT_SECONDS = 80
BATCH_ROW_COUNT = 10_000
# About 20 MB that does not compress.
INSERT_BATCH = f"""INSERT INTO events SELECT (SELECT string_agg(sha512((random() + id + part)::text::bytea), '') FROM generate_series(1, 30) AS part)
FROM generate_series(1, {BATCH_ROW_COUNT}) AS id"""


def insert_until_refused(session: psycopg.Connection) -> int:
    """Returns the number of committed rows."""
    for batch_count in range(100):
        try:
            session.execute(INSERT_BATCH)
        except psycopg.errors.DiskFull:
            return batch_count * BATCH_ROW_COUNT
    raise RuntimeError("the load was not refused")


def main() -> None:
    with create_temporary_directory() as directory, ExitStack() as mounts, start_cluster("--postgres-idle-timeout-seconds", "2") as cluster:
        mount_directories = [move_to_small_disk(cluster, node, directory, mounts, DISK_MEBIBYTES) for node in cluster.list_nodes("storage")]
        create_tenant(cluster, "shop", 18 if "18" in ARGUMENTS else 15)
        session = open_session(cluster, "shop")
        session.execute("CREATE TABLE events (body bytea)")
        row_count = insert_until_refused(session)
        if not IS_CONTROL:
            session.close()
            if "restart" in ARGUMENTS:
                restart_query_node(cluster)
        time.sleep(15)
        try:
            result = run_sql(cluster, "shop", "main", "SELECT count(*) FROM events", connect_timeout=LOGIN_TIMEOUT_SECONDS)
        except psycopg.OperationalError as error:
            result = repr(error)
        free_mebibytes = [shutil.disk_usage(mount_directory).free >> 20 for mount_directory in mount_directories]
        problems = cluster.call_api("GET", "/v1/cluster")["problems"]
        # Its clean stop would wait for the instance.
        cluster.kill_node(cluster.list_nodes("query")[0])
        check_promise(
            result == [(row_count,)],
            f"expected {row_count} rows within {LOGIN_TIMEOUT_SECONDS} s, got {result}; {free_mebibytes=}, {problems=}",
        )


run_script(main)
