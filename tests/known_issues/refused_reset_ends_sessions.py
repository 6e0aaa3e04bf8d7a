"""A reset that gets 429 for branch_ops_per_second ends the branch's PostgreSQL sessions, and holds its logins for 5 s.

With --control, the branch has no unlogged table.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from backup_support import SINGLE_NODES
from harness import IS_CONTROL, Violation, run_script, start_cluster
from postgres_support import create_branch, create_tenant, open_session, run_sql

TENANT_PATH = "/v1/tenants/shop"


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        create_tenant(cluster, "shop", 18)
        create_branch(cluster, "shop", "staging")
        session = open_session(cluster, "shop", "staging")
        session.execute(f"CREATE {'' if IS_CONTROL else 'UNLOGGED'} TABLE carts (id int)")
        cluster.call_api("PATCH", TENANT_PATH, {"quota": {"branch_ops_per_second": 1}})
        time.sleep(2)
        with ThreadPoolExecutor(20) as executor:
            for _ in range(20):
                executor.submit(cluster.send_request, "POST", TENANT_PATH + "/branches", {"ttl_seconds": 60})
            time.sleep(0.1)
            status, response = cluster.send_request("POST", TENANT_PATH + "/branches/staging/reset", {})
            assert status == 429, response
            try:
                session.execute("SELECT 1")
            except psycopg.OperationalError as error:
                start_time = time.monotonic()
                run_sql(cluster, "shop", "staging", "SELECT 1")
                duration = time.monotonic() - start_time
                raise Violation(
                    f"a refused reset ended a session with {error.sqlstate}, and the next login took {duration:.1f} s"
                ) from None


run_script(main, depends_on_timing=True)
