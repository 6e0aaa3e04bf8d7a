"""A log outage of 15 s with one commit in flight kills the instance and empties its unlogged tables.

Two of three log nodes are paused. With --control, no commit is in flight.
"""

import os
import signal
import time

import psycopg
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, open_session, retry_sql, run_sql


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "shop", 18)
        run_sql(
            cluster, "shop", "main", "CREATE TABLE orders (id int)", "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 1000) AS id"
        )
        time.sleep(2)
        for running_node in cluster.list_nodes("log"):
            paused_nodes = [node for node in cluster.list_nodes("log") if node is not running_node]
            idle_session, writer = open_session(cluster, "shop"), open_session(cluster, "shop")
            for node in paused_nodes:
                os.kill(node["pid"], signal.SIGSTOP)
            if not IS_CONTROL:
                writer.pgconn.send_query(b"INSERT INTO orders VALUES (1)")
            time.sleep(15)
            for node in paused_nodes:
                os.kill(node["pid"], signal.SIGCONT)
            time.sleep(5)
            try:
                idle_session.execute("SELECT 1")
            except psycopg.OperationalError as error:
                print(f"the idle session has ended: {error}")
            [(row_count,)] = retry_sql(cluster, "shop", "main", "SELECT count(*) FROM carts")
            check_promise(row_count == 1000, f"expected 1000 unlogged rows after a log outage of 15 s, got {row_count}")


run_script(main, depends_on_timing=True)
