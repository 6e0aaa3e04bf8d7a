"""While all storage nodes are down, BEGIN IMMEDIATE takes no lock, so COMMIT and autocommit writes get SQLITE_BUSY at once.

With --control, the storage nodes keep running.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster("--query-nodes", "3") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        urls = cluster.query_urls
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (0)", url=urls[0])
        for node in [] if IS_CONTROL else cluster.list_nodes("storage"):
            cluster.kill_node(node)
        outcomes: list[tuple[int, str, str]] = []

        def run_writer(index: int) -> None:
            while time.monotonic() < deadline:
                statements = [["INSERT INTO t VALUES (1)"], ["BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)", "COMMIT"]][index // 3 % 2]
                try:
                    cluster.execute_sql("acme", "main", *statements, url=urls[index % 3], timeout=20)
                    outcomes.append((index % 3, statements[0][:6], "ok"))
                except (SqlError, OSError) as error:
                    outcomes.append((index % 3, statements[0][:6], str(error)[:75]))
                time.sleep(0.02)

        deadline = time.monotonic() + 3
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(run_writer, range(6)))
        print(*sorted(collections.Counter(outcomes).items()), sep="\n")
        check_promise(
            not any("another transaction" in it[2] for it in outcomes),
            "an immediate or autocommit writer got a conflict without a leader change",
        )


run_script(main, depends_on_timing=True)
