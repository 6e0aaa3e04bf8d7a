"""One tenant does not make another tenant's writes fail.

A tenant deletes its oldest rows, and the output of the collection fits only with the disks' reserve. --control deletes nothing.
"""

import os
import shutil
import time

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes
from storage_support import create_insert_statement

FLUSH_SECONDS = 18
OBSERVATION_SECONDS = 90
AVAILABLE_BYTES = 126 << 20


def main() -> None:
    with start_nodes(controller_count=1, disk_mib={"storage": 840}) as cluster:
        for tenant in ("large", "quiet"):
            cluster.call_api("POST", "/v1/tenants", {"name": tenant, "retention_seconds": 0})
            cluster.execute_sql(tenant, "main", "CREATE TABLE t (value)")
        for _ in range(60):
            cluster.execute_sql("large", "main", create_insert_statement(1000, 4000))
        time.sleep(FLUSH_SECONDS)
        if not IS_CONTROL:
            cluster.execute_sql("large", "main", "DELETE FROM t WHERE rowid <= 30000")
        for node in cluster.list_nodes("storage"):
            with open(node["volume"] / "filler", "wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(node["volume"]).free - AVAILABLE_BYTES)

        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            result = cluster.try_sql("quiet", "INSERT INTO t VALUES (1)")
            check_promise(result == [], f"a write of the quiet tenant returned {result}")
            time.sleep(0.01)


run_script(main, depends_on_timing=True)
