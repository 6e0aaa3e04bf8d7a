"""SIGTERM to a query node aborts the extension's transactions and forwarded PostgreSQL sessions at once.

A transaction commits 2 s after the signal. Without an argument it uses the extension, and with --control Hrana.
With `postgres` it reaches the owner through another node, as behind a load balancer, and with --control directly.
"""

import signal
import time
from collections.abc import Callable

import psycopg
from harness import ARGUMENTS, IS_CONTROL, check_promise, is_process_running, run_script, signal_node
from production_cluster import ProductionCluster, enter_namespaces, start_production_cluster


def open_client(cluster: ProductionCluster) -> Callable[[str], object]:
    """Returns a function that runs a statement and returns its error, or None."""
    if "postgres" in ARGUMENTS:
        session = cluster.open_session("acme", node_index=0 if IS_CONTROL else 1)

        def execute_postgres_sql(sql: str) -> object:
            try:
                session.execute(sql)
            except psycopg.OperationalError as error:
                return error

        return execute_postgres_sql
    if not IS_CONTROL:
        connection = cluster.open_extension(f"{cluster.url}/db/acme/main/", cluster.admin_token)
        return lambda sql: connection.execute_sql(sql).get("error")
    baton = None

    def execute_hrana_sql(sql: str) -> object:
        nonlocal baton
        response = cluster.call_api(
            "POST", "/db/acme/main/v3/pipeline", {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]}
        )
        baton = response["baton"]
        return response["results"][0].get("error")

    return execute_hrana_sql


def main() -> None:
    enter_namespaces()
    with start_production_cluster(query_count=2) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme", "engine": "postgres" if "postgres" in ARGUMENTS else "sqlite"})
        cluster.run_command("sql", "acme", "main", "CREATE TABLE orders (id int)")
        execute_sql = open_client(cluster)
        assert not execute_sql("BEGIN") and not execute_sql("INSERT INTO orders VALUES (1)")
        node = cluster.list_nodes("query")[0]
        signal_node(node, signal.SIGTERM)
        time.sleep(2)
        is_running = is_process_running(node["pid"])
        error = execute_sql("COMMIT")
        check_promise(not error, f"2 s after SIGTERM, is_running={is_running} and COMMIT gave: {error}")


run_script(main, depends_on_timing=True)
