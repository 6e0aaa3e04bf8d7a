"""One large json_patch keeps a thread of the query node running after its token's revocation.

With --control, the statement is an endless recursive query.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from access_support import create_tenant, create_token
from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster, wait_until

NUMBERS = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {})"
COLUMNS = "jsonb_group_object('a' || i, 1) AS target, jsonb_group_object('b' || i, 1) AS patch"
QUERY = f"{NUMBERS.format(-1)} SELECT count(*) FROM n" if IS_CONTROL else "SELECT length(json_patch(target, patch)) FROM documents"
REVOCATION_SECONDS = 6
# Reading the row takes much less CPU time, so the call has begun by then.
START_CPU_TICKS = 50


def read_running_threads(pid: int) -> dict[str, int]:
    """Returns the user CPU ticks of each runnable thread, by its ID."""
    threads = {}
    for path in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            fields = (path / "stat").read_text().rpartition(")")[2].split()
            if fields[0] == "R":
                threads[path.name] = int(fields[11])
    return threads


def main() -> None:
    with ThreadPoolExecutor(1) as executor, start_cluster(*SINGLE_NODES) as cluster:
        [node] = cluster.list_nodes("query")
        create_tenant(cluster, "acme")
        token = create_token(cluster, "acme", "read")
        cluster.execute_sql("acme", "main", f"CREATE TABLE documents AS {NUMBERS.format(200000)} SELECT {COLUMNS} FROM n")
        initial_ticks: dict[str, int] = {}

        def has_busy_thread() -> bool:
            threads = read_running_threads(node["pid"])
            return any(ticks - initial_ticks.setdefault(thread_id, ticks) >= START_CPU_TICKS for thread_id, ticks in threads.items())

        executor.submit(cluster.execute_sql, "acme", "main", QUERY, token=token["token"], timeout=600)
        wait_until(has_busy_thread, 300, "the call's start")
        cluster.call_api("DELETE", f"/v1/tenants/acme/tokens/{token['id']}")
        time.sleep(REVOCATION_SECONDS)
        running_count = 0
        for _ in range(10):
            running_count += has_busy_thread()
            time.sleep(0.05)
        cluster.kill_node(node)
        check_promise(running_count < 5, f"{REVOCATION_SECONDS} s after the revocation, the call ran in {running_count} of 10 samples")


run_script(main)
