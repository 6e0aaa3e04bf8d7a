"""On a query node whose disk is full, a read-only sort kills the instance and empties its unlogged tables.

A local server fails only that statement, with SQLSTATE 53100. The query node's directory is a tmpfs of 200 MiB, which the
sort itself fills. Needs root. With --control, the sort fits the disk.
"""

import os
import shutil
import subprocess
import sys

import psycopg
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, get_query_node, open_session, retry_sql, run_sql

SORTED_ROW_COUNT = 50_000 if IS_CONTROL else 500_000


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "shop", 18)
        node = get_query_node(cluster, 0)
        cluster.kill_node(node)
        copy_directory = shutil.copytree(node["data_dir"], cluster.directory / "copy", ignore=shutil.ignore_patterns("postgres"))
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=755", "tmpfs", node["data_dir"]], check=True)
        try:
            shutil.copytree(copy_directory, node["data_dir"], dirs_exist_ok=True)
            cluster.start_node(node)
            retry_sql(cluster, "shop", "main", "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 1000) AS id")
            idle_session = open_session(cluster, "shop")
            try:
                rows_sql = f"SELECT repeat(md5(id::text), 32) AS line FROM generate_series(1, {SORTED_ROW_COUNT}) AS id ORDER BY 1"
                run_sql(cluster, "shop", "main", f"SELECT count(line) FROM ({rows_sql}) AS lines")
            except psycopg.Error as error:
                print(f"the sort failed: {error.sqlstate} {error}")
            try:
                idle_session.execute("SELECT 1")
            except psycopg.Error as error:
                print(f"the idle session has ended: {error.sqlstate} {error}")
            [(row_count,)] = retry_sql(cluster, "shop", "main", "SELECT count(*) FROM carts")
        finally:
            cluster.kill_node(node)
            subprocess.run(["umount", "--lazy", node["data_dir"]], check=True)
    check_promise(row_count == 1000, f"expected 1000 unlogged rows after a failed sort, got {row_count}")


if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"HAS_MOUNT_NAMESPACE": "1"})
run_script(main, depends_on_timing=True)
