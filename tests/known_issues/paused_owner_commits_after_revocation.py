"""A PostgreSQL statement does not commit more than 5 s after its token's revocation.

The branch's owner is paused while a statement sleeps, and its token is revoked through another query node. The owner resumes after the
sleep has ended. --control does not pause it.
"""

import signal
import time

from harness import IS_CONTROL, check_promise, run_script, signal_node, start_cluster, wait_until
from isolation_support import create_token
from postgres_support import create_tenant, get_query_node, open_session, retry_sql, run_sql

SLEEP_SECONDS = 10
COUNT_SLEEPING = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster:
        create_tenant(cluster, "shop", 18)
        token = create_token(cluster, "shop", "write")
        session = open_session(cluster, "shop", password=token["token"])
        session.execute("CREATE TABLE t (inserted_at float8)")
        session.execute("INSERT INTO t VALUES (0)")
        session.pgconn.send_query(f"INSERT INTO t SELECT extract(epoch FROM clock_timestamp()) FROM pg_sleep({SLEEP_SECONDS})".encode())
        wait_until(lambda: run_sql(cluster, "shop", "main", COUNT_SLEEPING) == [(1,)], 5, "the start of the statement")
        owner = get_query_node(cluster, 0)
        if not IS_CONTROL:
            signal_node(owner, signal.SIGSTOP)
        cluster.call_api("DELETE", f"/v1/tenants/shop/tokens/{token['id']}", url=cluster.query_urls[1])
        revoked_at = time.time()
        time.sleep(SLEEP_SECONDS + 1)
        signal_node(owner, signal.SIGCONT)
        time.sleep(3)
        delay_seconds = retry_sql(cluster, "shop", "main", "SELECT max(inserted_at) FROM t")[0][0] - revoked_at
        session.close()
        check_promise(delay_seconds <= 5, f"a row was inserted {delay_seconds:.1f} s after its token's revocation, and committed")


run_script(main, depends_on_timing=True)
