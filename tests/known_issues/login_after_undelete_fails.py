"""A login that begins after an undelete has returned fails with "the branch was reset or deleted".

It joins an instance that began to start before the reset. With --control, that start has finished before the reset.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_branch, create_tenant, run_sql

BRANCHES_PATH = "/v1/tenants/shop/branches"


def main() -> None:
    with start_cluster() as cluster, ThreadPoolExecutor(1) as executor:
        create_tenant(cluster, "shop", 18)
        create_branch(cluster, "shop", "dev")
        for index in range(30):
            login = executor.submit(run_sql, cluster, "shop", "dev", "SELECT 1")
            time.sleep(0.005 * index)
            if IS_CONTROL:
                login.result()
            cluster.call_api("POST", f"{BRANCHES_PATH}/dev/reset", {"source": "main"})
            cluster.call_api("POST", f"{BRANCHES_PATH}/dev/undelete", {"new_name": f"old{index}"})
            try:
                run_sql(cluster, "shop", f"old{index}", "SELECT 1")
            except psycopg.OperationalError as error:
                check_promise("reset or deleted" not in str(error), f"index={index}: {error}")
                raise
            login.exception()
            cluster.call_api("DELETE", f"{BRANCHES_PATH}/old{index}")


run_script(main, depends_on_timing=True)
