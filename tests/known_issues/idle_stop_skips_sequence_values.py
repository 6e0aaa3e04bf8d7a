"""A sequence of a PostgreSQL fork with a TTL skips values after an idle stop, without any fault.

With --control, the fork also writes more pages than it has replayed, so its stop persists them.
"""

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, is_process_running, run_script, start_cluster, wait_until
from instance_support import list_postmaster_pids
from postgres_support import create_branch, create_tenant, open_session, run_sql

NEXT_VALUE = "SELECT nextval('numbers')"


def main() -> None:
    with start_cluster(*SINGLE_NODES, "--postgres-idle-timeout-seconds", "12") as cluster:
        create_tenant(cluster, "shop", 18)
        with open_session(cluster, "shop") as parent_session:
            # The fork replays these writes, so most of its dirty pages are its parent's.
            parent_session.execute("CREATE SEQUENCE numbers; CREATE TABLE items AS SELECT generate_series(1, 30000) AS id")
            [(lsn,)] = parent_session.execute("SELECT pagefork_lsn()")
            create_branch(cluster, "shop", "job", lsn=int(lsn), ttl_seconds=3600)
            parent_pids = list_postmaster_pids(cluster)
            with open_session(cluster, "shop", "job") as session:
                if IS_CONTROL:
                    session.execute("INSERT INTO items SELECT generate_series(1, 400000)")
                [(first_value,)] = session.execute(NEXT_VALUE)
                [pid] = list_postmaster_pids(cluster) - parent_pids
            wait_until(lambda: not is_process_running(pid), 90, "the idle stop")
        [(second_value,)] = run_sql(cluster, "shop", "job", NEXT_VALUE)
        check_promise(second_value == first_value + 1, f"nextval returned {first_value}, and {second_value} after the idle stop")


run_script(main)
