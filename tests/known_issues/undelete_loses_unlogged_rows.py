"""An undelete restores a PostgreSQL branch without the rows of its unlogged tables.

Cases: `branch` (default), `tenant`, and `reset`, which undeletes the replaced timeline. --control waits for the idle stop before the deletion.
"""

import time

import psycopg
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster, wait_until

TENANT_PATH = "/v1/tenants/acme"
BRANCH_PATH = TENANT_PATH + "/branches/staging"


def main() -> None:
    case = (ARGUMENTS or ["branch"])[0]
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme", "engine": "postgres"})
        url = cluster.call_api("POST", TENANT_PATH + "/branches", {"name": "staging"})["url"]
        with psycopg.connect(url, password=cluster.admin_token, autocommit=True) as session:
            session.execute("CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 100) AS id")
        if IS_CONTROL:
            wait_until(lambda: "stop" in str(cluster.call_api("GET", BRANCH_PATH + "/logs")["entries"]), 120, "the idle stop")
            time.sleep(3)
        path = TENANT_PATH if case == "tenant" else BRANCH_PATH
        cluster.call_api(*(("POST", path + "/reset", {}) if case == "reset" else ("DELETE", path)))
        time.sleep(2)
        response = cluster.call_api("POST", path + "/undelete", {"new_name": "restored"} if case == "reset" else {})
        url = response["url"] if case == "reset" else url
        with psycopg.connect(url, password=cluster.admin_token) as session:
            [row_count] = session.execute("SELECT count(*) FROM carts").fetchone()
        check_promise(row_count == 100, f"case={case}: the undeleted branch has {row_count} of 100 unlogged rows")


run_script(main)
