"""Reads work while the log disks are nearly full.

A PostgreSQL instance has stopped because it was idle. The log disks then have 40 MiB free, and a read token logs in.
--control leaves the disks' space free.
"""

import shutil
from urllib.parse import urlsplit

import psycopg
from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import NodeCluster, run_program, start_nodes

FREE_BYTES = 40 << 20
LOGIN_TIMEOUT_SECONDS = 45


def open_session(cluster: NodeCluster, token: str) -> psycopg.Connection:
    port = urlsplit(cluster.url).port
    return psycopg.connect(
        host="127.0.0.1",
        port=port,
        user="shop~main",
        password=token,
        dbname="postgres",
        connect_timeout=LOGIN_TIMEOUT_SECONDS,
        autocommit=True,
    )


def main() -> None:
    with start_nodes(query_flags=("--postgres-no-cgroups", "--postgres-idle-timeout-seconds", "3"), disk_mib={"log": 300}) as cluster:
        token = cluster.call_api("POST", "/v1/tenants", {"name": "shop", "engine": "postgres"}, timeout=120)["token"]
        with open_session(cluster, token) as session:
            session.execute("CREATE TABLE item AS SELECT 1 AS value")
        read_token = cluster.call_api("POST", "/v1/tenants/shop/tokens", {"access": "read"})["token"]
        cluster.call_api("POST", "/v1/tenants", {"name": "notes"})
        cluster.execute_sql("notes", "main", "CREATE TABLE item AS SELECT 1 AS value")
        wait_until(
            lambda: "idle" in cluster.call_api("GET", "/v1/tenants/shop/branches/main/logs")["entries"][-1]["message"], 60, "the idle stop"
        )
        if not IS_CONTROL:
            for node in cluster.list_nodes("log"):
                run_program("fallocate", "-l", str(shutil.disk_usage(node["volume"]).free - FREE_BYTES), node["volume"] / "filler")
            wait_until(lambda: "storage_full" in cluster.try_sql("notes", "UPDATE item SET value = value + 1"), 30, "the refusal of writes")
        print("a SQLite read returns", cluster.execute_sql("notes", "main", "SELECT count(*) FROM item"))
        try:
            with open_session(cluster, read_token) as session:
                check_promise(session.execute("TABLE item").fetchall() == [(1,)], "the committed row is lost")
        except psycopg.OperationalError as error:
            check_promise(False, f"a read token cannot read a PostgreSQL branch within {LOGIN_TIMEOUT_SECONDS} s: {error}")


run_script(main)
