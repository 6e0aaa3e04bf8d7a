"""With full disks, writes fail with storage_full, and reads and deletions work.

Another program fills the log nodes' disks completely. Clients then delete branches one at a time. --control leaves 40 MiB free,
which is also below the threshold of storage_full.
"""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes

BRANCH_COUNT = 6000
FREE_BYTES = 40 << 20 if IS_CONTROL else 0


def main() -> None:
    with start_nodes(disk_mib={"log": 200}) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)")
        with ThreadPoolExecutor(32) as pool:
            list(
                pool.map(lambda index: cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": f"job-{index}"}), range(BRANCH_COUNT))
            )
        for node in cluster.list_nodes("log"):
            with open(node["volume"] / "filler", "wb") as filler, suppress(OSError):
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(node["volume"]).free - FREE_BYTES)
        time.sleep(1)
        for index in range(BRANCH_COUNT):
            status, response = cluster.send_request("DELETE", f"/v1/tenants/acme/branches/job-{index}?purge=true")
            if status != 204:
                break
        results = []
        for _ in range(5):
            results.append(cluster.try_sql("acme", "SELECT v FROM t"))
            time.sleep(1)
        check_promise(
            status == 204 and results == [[[1]]] * 5, f"deletion {index + 1} returned {status} {response}; reads then returned {results}"
        )


run_script(main, depends_on_timing=True)
