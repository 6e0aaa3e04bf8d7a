"""A tenant's deletion discards the unlogged rows of a stopped branch that a client opens while the deletion waits for the controller.

With --control, the client logs in before the deletion.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, signal_node, start_cluster
from postgres_support import create_tenant, open_session, retry_sql, run_sql

TENANT_PATH = "/v1/tenants/shop"
IDLE_STOP_SECONDS = 6
LOGIN_DELAY_SECONDS = 2


def main() -> None:
    with start_cluster(*SINGLE_NODES, "--postgres-idle-timeout-seconds", "1") as cluster, ThreadPoolExecutor() as executor:
        [controller] = cluster.list_nodes("controller")
        create_tenant(cluster, "shop", 18)
        run_sql(cluster, "shop", "main", "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 100) AS id")
        time.sleep(IDLE_STOP_SECONDS)
        session = open_session(cluster, "shop") if IS_CONTROL else None
        signal_node(controller, signal.SIGSTOP)
        deletion = executor.submit(cluster.call_api, "DELETE", TENANT_PATH)
        time.sleep(LOGIN_DELAY_SECONDS)
        session = session or open_session(cluster, "shop")
        signal_node(controller, signal.SIGCONT)
        deletion.result()
        cluster.call_api("POST", TENANT_PATH + "/undelete", {})
        session.close()
        [(row_count,)] = retry_sql(cluster, "shop", "main", "SELECT count(*) FROM carts")
        check_promise(row_count == 100, f"the undeleted tenant has {row_count} of 100 unlogged rows")


run_script(main, depends_on_timing=True)
