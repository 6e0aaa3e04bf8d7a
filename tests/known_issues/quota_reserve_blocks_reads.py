"""A tenant that keeps updating rows at its storage quota can then neither read nor DROP.

At the quota, UPDATEs that reuse free space are not refused. They exhaust the reserve, after which the log refuses every commit.
With --control, no UPDATE runs at the quota.
"""

import threading
import time
from contextlib import suppress

import psycopg
from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster, wait_until
from postgres_support import create_tenant, get_query_node, open_session, run_sql

RANDOM_BYTES_SQL = "(SELECT string_agg(sha512((random() + id + part)::text::bytea), '') FROM generate_series(1, 24) AS part)"


def is_at_quota(cluster: Cluster) -> bool:
    try:
        run_sql(cluster, "shop", "main", f"INSERT INTO events SELECT {RANDOM_BYTES_SQL} FROM generate_series(1, 300) AS id")
    except psycopg.errors.DiskFull:
        return True
    return False


def update_rows(cluster: Cluster, commit_times: list[float]) -> None:
    """Returns at the first error."""
    with suppress(psycopg.Error), open_session(cluster, "shop") as session:
        for _ in range(2000):
            session.execute(f"UPDATE sessions SET state = {RANDOM_BYTES_SQL}")
            commit_times.append(time.monotonic())


def run_with_timeout(cluster: Cluster, statement: str, timeout_seconds: int) -> str:
    outcomes = []

    def run_statement() -> None:
        try:
            run_sql(cluster, "shop", "main", statement, connect_timeout=600)
            outcomes.append("success")
        except psycopg.Error as error:
            outcomes.append(str(error))

    thread = threading.Thread(target=run_statement, daemon=True)
    thread.start()
    thread.join(timeout_seconds)
    return outcomes[0] if outcomes else f"no response within {timeout_seconds} s"


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "shop", 18, quota={"max_storage_bytes": 24 << 20})
        run_sql(
            cluster,
            "shop",
            "main",
            "CREATE TABLE events (payload bytea)",
            "CREATE TABLE sessions (id int PRIMARY KEY, state bytea) WITH (fillfactor = 25)",
            f"INSERT INTO sessions SELECT id, {RANDOM_BYTES_SQL} FROM generate_series(1, 200) AS id",
        )
        wait_until(lambda: is_at_quota(cluster), 60, "SQLSTATE 53100")
        if not IS_CONTROL:
            commit_times = [time.monotonic()]
            threading.Thread(target=update_rows, args=(cluster, commit_times), daemon=True).start()
            wait_until(lambda: time.monotonic() - commit_times[-1] > 8, 120, "the end of the UPDATEs")
            print(f"{len(commit_times) - 1} UPDATEs were committed at the quota")
        # The node would itself kill the instance after 120 s.
        node = get_query_node(cluster, 0)
        cluster.kill_node(node)
        cluster.start_node(node)
        time.sleep(3)
        outcomes = {
            statement: run_with_timeout(cluster, statement, 30) for statement in ("SELECT count(*) FROM sessions", "DROP TABLE events")
        }
        cluster.kill_node(node)
    check_promise(set(outcomes.values()) == {"success"}, f"at the storage quota: {outcomes}")


run_script(main, depends_on_timing=True)
