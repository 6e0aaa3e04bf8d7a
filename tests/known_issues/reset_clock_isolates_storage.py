"""Requests succeed with a wrong clock on any storage node.

The storage nodes restart with the wall clock of a machine without a real-time clock: 1970.
The control gives them a clock that is wrong too, in 1980. Requires libfaketime.
"""

import glob
import time

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster

YEAR = 1980 if IS_CONTROL else 1970


def main() -> None:
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    prefix = ["env", f"LD_PRELOAD={library}", f"FAKETIME=@{YEAR}-01-02 00:00:00", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    with start_cluster("--query-nodes", "2") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)", url=cluster.query_urls[0])
        for node in cluster.list_nodes("storage"):
            cluster.kill_node(node)
            node["command"] = prefix + node["command"]
            cluster.start_node(node)
        time.sleep(5)
        try:
            result = cluster.execute_sql("acme", "main", "SELECT v FROM t", url=cluster.query_urls[1])
        except SqlError as error:
            result = str(error)
        check_promise(result == [[1]], f"with storage clocks in {YEAR}: expected [[1]], got {result}")


run_script(main, depends_on_timing=True)
