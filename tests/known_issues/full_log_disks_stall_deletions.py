"""With full disks, writes fail with storage_full, and reads and deletions work.

Another program fills the log nodes' disks, and keeps taking any space that they free. Clients then delete branches one at a time.
With --control, the program fills the disks only once.
"""

import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes

BRANCH_COUNT = 6000


def fill_volume(volume: Path) -> None:
    with suppress(OSError), open(volume / "filler", "ab") as filler:
        os.posix_fallocate(filler.fileno(), filler.tell(), shutil.disk_usage(volume).free)


def keep_volumes_full(volumes: list[Path], has_ended: threading.Event) -> None:
    while not has_ended.wait(0.001):
        for volume in volumes:
            fill_volume(volume)


def main() -> None:
    with start_nodes(disk_mib={"log": 200}) as cluster, ExitStack() as cleanup:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)")
        with ThreadPoolExecutor(32) as pool:
            list(
                pool.map(lambda index: cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": f"job-{index}"}), range(BRANCH_COUNT))
            )
        volumes = [node["volume"] for node in cluster.list_nodes("log")]
        for volume in volumes:
            fill_volume(volume)
        if not IS_CONTROL:
            # The thread must end before the volumes are unmounted, or it would fill their parent.
            has_ended = threading.Event()
            cleanup.enter_context(ThreadPoolExecutor(1)).submit(keep_volumes_full, volumes, has_ended)
            cleanup.callback(has_ended.set)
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
