"""A purged branch's row stays in the storage node's files while it is a small part of its segment.

Needs root. With --control, `main` is empty, so the purged branch is most of the segment.
"""

import os
from contextlib import suppress
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes
from storage_support import create_insert_statement

STORAGE_FLAGS = ("--flush-age-ms", "300", "--sweep-interval-ms", "300")
REMOVAL_TIMEOUT_SECONDS = 10


def has_marker(directory: Path, marker: bytes) -> bool:
    """Repeats the search if a merge removes a file during it."""
    while True:
        with suppress(FileNotFoundError):
            return any(marker in path.read_bytes() for path in directory.rglob("*.layers"))


def main() -> None:
    flags = ("--log-replicas", "1", "--storage-replicas", "1")
    with start_nodes(*flags, controller_count=1, log_count=1, storage_count=1, storage_flags=STORAGE_FLAGS) as cluster:
        directory, marker = cluster.list_nodes("storage")[0]["data_dir"], os.urandom(24)
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)")
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "job"})
        cluster.execute_sql("acme", "job" if IS_CONTROL else "main", create_insert_statement(1000, 3900))
        cluster.execute_sql("acme", "job", f"INSERT INTO t VALUES (x'{(os.urandom(1900) + marker + os.urandom(1900)).hex()}')")
        wait_until(lambda: has_marker(directory, marker), 60, "the flush")
        cluster.call_api("DELETE", "/v1/tenants/acme/branches/job?purge=true")
        with suppress(TimeoutError):
            wait_until(lambda: not has_marker(directory, marker), REMOVAL_TIMEOUT_SECONDS, "the removal")
        check_promise(not has_marker(directory, marker), f"a layer file has the row {REMOVAL_TIMEOUT_SECONDS} s after its branch's purge")


run_script(main)
