"""An idle segment is collected once 2% of it is garbage.

Both variants retain the same two positions: a fork point, and the head after every row was deleted.
The control omits the 60 small updates between them, whose versions no retained position sees.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from storage_support import restart_node

ROW_COUNT = 2000
MAX_PHYSICAL_BYTES = 1_500_000


def main() -> None:
    with start_cluster() as cluster:
        # One flush then holds the whole history, as one layer does after a compaction.
        for node in cluster.list_nodes("storage"):
            restart_node(cluster, node, "--flush-age-ms", "25000")
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql(
            "acme",
            "main",
            "CREATE TABLE t (v, padding)",
            f"WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {ROW_COUNT}) INSERT INTO t SELECT randomblob(48), zeroblob(3000) FROM s",
        )
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "release"})
        for _ in range(0 if IS_CONTROL else 60):
            cluster.execute_sql("acme", "main", "UPDATE t SET v = randomblob(48)")
        cluster.execute_sql("acme", "main", "DELETE FROM t", "VACUUM")
        time.sleep(30)
        print("with the whole history:", cluster.call_api("GET", "/v1/tenants/acme/usage")["physical_bytes"], "bytes")
        cluster.call_api("PATCH", "/v1/tenants/acme", {"retention_seconds": 0})
        time.sleep(100)
        physical_bytes = cluster.call_api("GET", "/v1/tenants/acme/usage")["physical_bytes"]
        print("100 idle seconds after the history expired:", physical_bytes, "bytes")
        check_promise(physical_bytes <= MAX_PHYSICAL_BYTES, f"{physical_bytes=} exceeds {MAX_PHYSICAL_BYTES=}")


run_script(main, depends_on_timing=True)
