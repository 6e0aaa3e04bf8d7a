"""No retention period ends early and TTLs expire, whatever a minority of clocks shows.

One of three log nodes has a clock that is 10 days ahead. The other two lose their disks, and all three start with
--force-recovery. The clock is corrected afterwards. --control leaves the clock correct. Needs libfaketime.
"""

import glob
import time
from datetime import UTC, datetime

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes

TTL_SECONDS = 2


def main() -> None:
    with start_nodes() as cluster:
        *lost_nodes, survivor = cluster.list_nodes("log")
        if not IS_CONTROL:
            library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
            survivor["environment"] = {"LD_PRELOAD": library, "FAKETIME": "+10d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        cluster.kill_node(survivor)
        cluster.start_node(survivor)
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)")
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "deleted"})
        cluster.call_api("DELETE", "/v1/tenants/acme/branches/deleted")
        cluster.wait_until_balanced()

        cluster.kill_node(survivor)
        for node in lost_nodes:
            cluster.erase_node(node)
        for node in cluster.list_nodes("log"):
            cluster.start_node(node, "--force-recovery")
        cluster.wait_until_balanced()
        cluster.kill_node(survivor)
        survivor["environment"] = {}
        cluster.start_node(survivor)
        cluster.wait_until_balanced()

        undelete_status, _ = cluster.send_request("POST", "/v1/tenants/acme/branches/deleted/undelete")
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "expiring", "ttl_seconds": TTL_SECONDS})
        cluster.execute_sql("acme", "main", "INSERT INTO t VALUES (1)")
        time.sleep(TTL_SECONDS + 5)
        expiring_status, _ = cluster.send_request("GET", "/v1/tenants/acme/branches/expiring")
        cluster.send_request("POST", "/v1/tenants/acme/branches", {"name": "recent", "timestamp": datetime.now(UTC).isoformat()})
        results = (undelete_status, expiring_status, cluster.try_sql("acme", "SELECT v FROM t", branch="recent"))
        check_promise(
            results == (200, 404, [[1]]),
            f"undelete, an expired branch and a fork at the current time: expected (200, 404, [[1]]), got {results}",
        )


run_script(main, depends_on_timing=True)
