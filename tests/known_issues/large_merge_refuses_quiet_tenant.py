"""One tenant's bulk load does not make another tenant's writes fail.

On a new cluster for each disk size, `bulk` inserts 4 MB per commit until it is refused, while `quiet` commits single rows.
Arguments: the storage disk's sizes in MiB. With --control, `bulk` stops at a quarter of the disk.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from harness import ARGUMENTS, IS_CONTROL, Cluster, SqlError, check_promise, create_temporary_directory, run_script, start_cluster
from storage_support import create_insert_statement, move_to_small_disk, restart_node

LOAD_TIMEOUT_SECONDS = 90
MAX_REFUSAL_COUNT = 12


def insert_single_rows(cluster: Cluster, stop_event: threading.Event) -> tuple[int, list[float]]:
    """Returns the number of commits, and the time of each storage_full error."""
    commit_count, error_times = 0, []
    while not stop_event.wait(0.02):
        try:
            cluster.execute_sql("quiet", "main", "INSERT INTO t VALUES (1)")
            commit_count += 1
        except SqlError as error:
            if error.code != "storage_full":
                raise
            error_times.append(time.monotonic())
    return commit_count, error_times


def run_load(disk_mebibytes: int) -> int:
    """Returns the number of refused commits of `quiet`."""
    with (
        create_temporary_directory() as root_directory,
        ExitStack() as mounts,
        start_cluster("--storage-nodes", "1", "--controller-nodes", "1", "--log-nodes", "1") as cluster,
    ):
        (node,) = cluster.list_nodes("storage")
        move_to_small_disk(cluster, node, root_directory, mounts, disk_mebibytes)
        restart_node(cluster, node, "--memory-budget", "256MiB")
        for tenant in ("bulk", "quiet"):
            cluster.call_api("POST", "/v1/tenants", {"name": tenant})
            cluster.execute_sql(tenant, "main", "CREATE TABLE t (v)")
        stop_event, deadline = threading.Event(), time.monotonic() + LOAD_TIMEOUT_SECONDS
        loaded_megabytes = refusal_count = 0
        limit_megabytes = disk_mebibytes // 4 if IS_CONTROL else disk_mebibytes
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(insert_single_rows, cluster, stop_event)
            try:
                while refusal_count < MAX_REFUSAL_COUNT and loaded_megabytes < limit_megabytes and time.monotonic() < deadline:
                    try:
                        cluster.execute_sql("bulk", "main", create_insert_statement(1000, 3900))
                        loaded_megabytes += 4
                    except SqlError:
                        refusal_count += 1
                        time.sleep(0.3)
                time.sleep(1)
            finally:
                stop_event.set()
        commit_count, error_times = future.result()
        check_promise(
            cluster.execute_sql("quiet", "main", "SELECT count(*) FROM t") == [[commit_count]],
            f"the row count differs from {commit_count=}",
        )
        enospc_count = Path(node["log_file"]).read_text().count("No space left on device")
        error_span_seconds = error_times[-1] - error_times[0] if error_times else 0
        print(
            f"{disk_mebibytes=} {loaded_megabytes=} quiet_error_count={len(error_times)} {error_span_seconds=:.1f} {enospc_count=}",
            flush=True,
        )
        return len(error_times)


def main() -> None:
    error_counts = [run_load(int(size)) for size in ARGUMENTS or ["350", "450", "350", "400"] * 2]
    check_promise(not any(error_counts), f"the quiet tenant's commits failed with storage_full: {error_counts=}")


run_script(main, depends_on_timing=True)
