"""While another program fills the storage disks, an idle PostgreSQL branch accepts no login, so it cannot be read.

With --control, the disks have space.
"""

import time
from contextlib import ExitStack

import psycopg
from harness import IS_CONTROL, Violation, check_promise, create_temporary_directory, run_script, start_cluster
from postgres_support import create_tenant, run_sql
from storage_support import fill_file_system, move_to_small_disk


def main() -> None:
    with create_temporary_directory() as directory, ExitStack() as mounts, start_cluster("--postgres-idle-timeout-seconds", "1") as cluster:
        disk_directories = [move_to_small_disk(cluster, node, directory, mounts, 400) for node in cluster.list_nodes("storage")]
        create_tenant(cluster, "shop", 18)
        run_sql(cluster, "shop", "main", "CREATE TABLE items AS SELECT 1")
        time.sleep(15)
        if not IS_CONTROL:
            for disk_directory in disk_directories:
                fill_file_system(disk_directory)
        time.sleep(4)
        try:
            rows = run_sql(cluster, "shop", "main", "TABLE items", connect_timeout=20)
        except psycopg.OperationalError as error:
            raise Violation(f"the login fails: {error}") from error
        check_promise(rows == [(1,)], f"the table has {rows}")


run_script(main, depends_on_timing=True)
