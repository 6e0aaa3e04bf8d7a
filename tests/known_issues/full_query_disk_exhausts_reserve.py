"""With a full query node disk, an instance that exhausts its 64 MiB reserve for local files loses its unlogged rows at SIGTERM.

Temporary tables of tenant `batch` fill the node's disk, a tmpfs. Tenant `shop` queues 80 MiB of notifications and runs 400,000
subtransactions. With --control, the temporary tables fit.
"""

import os
import shutil
import signal
import subprocess
import sys

import psycopg
from harness import IS_CONTROL, Cluster, check_promise, is_process_running, run_script, signal_node, start_cluster, wait_until
from postgres_support import create_branch, create_tenant, get_query_node, open_session, retry_sql, run_sql

SEND_NOTIFICATIONS = "SELECT pg_notify('events', id || repeat('x', 7900)) FROM generate_series(1, 10240) AS id"
INSERT_EVENTS = """DO $$ BEGIN FOR id IN 1..10000 LOOP
    BEGIN INSERT INTO events VALUES (id); EXCEPTION WHEN unique_violation THEN NULL; END; END LOOP; END $$"""


def fill_temporary_table(cluster: Cluster, tenant: str, branch: str) -> psycopg.Connection:
    session = open_session(cluster, tenant, branch)
    session.execute("CREATE TEMP TABLE staged (line text) WITH (fillfactor = 10)")
    try:
        session.execute(f"INSERT INTO staged SELECT repeat('x', 1000) FROM generate_series(1, {100 if IS_CONTROL else 80_000})")
    except psycopg.Error as error:
        print(f"{tenant}/{branch}: sqlstate={error.sqlstate}")
    return session


def check_unlogged_rows(cluster: Cluster) -> None:
    create_tenant(cluster, "batch", 18)
    sessions = []
    for index in range(4):
        create_branch(cluster, "batch", f"job{index}")
        sessions.append(fill_temporary_table(cluster, "batch", f"job{index}"))
    for statements in [[SEND_NOTIFICATIONS], ["CREATE TABLE events (id int)", *[INSERT_EVENTS] * 40]]:
        try:
            run_sql(cluster, "shop", "main", *statements)
        except psycopg.Error as error:
            print(f"a write of shop failed: {error.sqlstate} {error.diag.message_detail}")
    node = get_query_node(cluster, 0)
    signal_node(node, signal.SIGTERM)
    wait_until(lambda: not is_process_running(node["pid"]), 60, "exit of the query node")
    [(row_count,)] = retry_sql(cluster, "shop", "main", "SELECT count(*) FROM carts", node_index=1)
    check_promise(row_count == 1000, f"expected 1000 unlogged rows after SIGTERM, got {row_count}")


def main() -> None:
    with start_cluster("--query-nodes", "2", "--memory-budget", "256MiB") as cluster:
        create_tenant(cluster, "shop", 18)
        node = get_query_node(cluster, 0)
        cluster.kill_node(node)
        copy_directory = shutil.copytree(node["data_dir"], cluster.directory / "copy", ignore=shutil.ignore_patterns("postgres"))
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=30m,mode=755", "tmpfs", node["data_dir"]], check=True)
        try:
            shutil.copytree(copy_directory, node["data_dir"], dirs_exist_ok=True)
            cluster.start_node(node)
            retry_sql(cluster, "shop", "main", "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 1000) AS id")
            check_unlogged_rows(cluster)
        finally:
            cluster.kill_node(node)
            subprocess.run(["umount", "--lazy", node["data_dir"]], check=True)


if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"HAS_MOUNT_NAMESPACE": "1"})
run_script(main, depends_on_timing=True)
