"""Purging a tenant frees its layer files on a full disk, also after a storage node's restart.

Needs root: each storage node gets a small ext4 file system on a loop device. The control omits the restart.
"""

import time
from contextlib import ExitStack
from pathlib import Path

from harness import IS_CONTROL, Cluster, SqlError, check_promise, create_temporary_directory, run_script, start_cluster, wait_until
from storage_support import create_insert_statement, fill_file_system, move_to_small_disk, restart_node

RECOVERY_TIMEOUT_SECONDS = 60


def get_commit_error(cluster: Cluster) -> str | None:
    try:
        cluster.execute_sql("small", "main", "INSERT INTO t VALUES (1)")
    except SqlError as error:
        return str(error)
    return None


def main() -> None:
    with create_temporary_directory() as root_directory, ExitStack() as mounts, start_cluster() as cluster:
        nodes = cluster.list_nodes("storage")
        mount_directories = [move_to_small_disk(cluster, node, root_directory, mounts, 200) for node in nodes]
        for tenant in ("large", "small"):
            cluster.call_api("POST", "/v1/tenants", {"name": tenant})
            cluster.execute_sql(tenant, "main", "CREATE TABLE t (v)")
        cluster.execute_sql("large", "main", create_insert_statement(20_000, 3900))
        time.sleep(25)  # Exceeds the flush age.

        for mount_directory in mount_directories:
            fill_file_system(mount_directory)
        time.sleep(2)
        wait_until(lambda: get_commit_error(cluster), 10, "a refused commit")
        if not IS_CONTROL:
            for node in nodes:
                restart_node(cluster, node)
            time.sleep(3)
        cluster.call_api("DELETE", "/v1/tenants/large?purge=true")

        start_time = time.monotonic()
        while (error := get_commit_error(cluster)) and time.monotonic() - start_time < RECOVERY_TIMEOUT_SECONDS:
            time.sleep(1)
        layer_mebibytes = [sum(path.stat().st_size for path in directory.rglob("*.layers")) >> 20 for directory in mount_directories]
        summary = f"{time.monotonic() - start_time:.0f} s after the purge: {layer_mebibytes=}, another tenant's commit: {error=}"
        print(summary, Path(nodes[0]["log_file"]).read_text().splitlines()[-1], sep="\n")
        check_promise(error is None, summary)


run_script(main, depends_on_timing=True)
