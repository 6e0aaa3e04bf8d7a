"""SIGTERM to a query node without cgroups empties the unlogged tables of a tenant that was just above its CPU quota.

Sixteen sessions run one busy statement each, and disconnect after 2 s. The node pauses the instance until the debt is paid,
and does not resume it for the shutdown. With --control, the statements only sleep.
"""

import signal
import time

from harness import IS_CONTROL, check_promise, is_process_running, run_script, signal_node, wait_until
from production_cluster import enter_namespaces, start_production_cluster

SESSION_COUNT = 16
CPU_MILLIS_PER_SECOND = 100


def main() -> None:
    enter_namespaces()
    with start_production_cluster("--postgres-no-cgroups", query_count=2) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "shop", "engine": "postgres"})
        sessions = [cluster.open_session("shop") for _ in range(SESSION_COUNT)]
        sessions[0].execute("CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 1000) AS id")
        sessions[0].execute("SELECT count(*) FROM (SELECT generate_series(1, 5000000)) AS ids")
        idle_time = time.monotonic()
        time.sleep(0.5)
        cluster.call_api("PATCH", "/v1/tenants/shop", {"quota": {"sql_cpu_millis_per_second": CPU_MILLIS_PER_SECOND}})
        # An idle instance is sampled every 800 ms. The statements begin early in an interval.
        time.sleep(idle_time + 3.35 - time.monotonic())
        for session in sessions:
            session.pgconn.send_query(
                b"SELECT pg_sleep(10)" if IS_CONTROL else b"SELECT count(*) FROM (SELECT generate_series(1, 50000000)) AS ids"
            )
        time.sleep(2)
        for session in sessions:
            session.close()
        node, stop_time = cluster.list_nodes("query")[0], time.monotonic()
        signal_node(node, signal.SIGTERM)
        wait_until(lambda: not is_process_running(node["pid"]), 90, "exit of the node")
        print(f"the node stopped in {time.monotonic() - stop_time:.1f} s")
        cluster.call_api("PATCH", "/v1/tenants/shop", {"quota": {"sql_cpu_millis_per_second": 8000}}, url=cluster.query_urls[1])
        with cluster.open_session("shop", node_index=1) as session:
            (row_count,) = session.execute("SELECT count(*) FROM carts").fetchone()
        check_promise(row_count == 1000, f"the unlogged table has {row_count} of 1000 rows after SIGTERM")


run_script(main, depends_on_timing=True)
