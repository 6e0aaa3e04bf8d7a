"""A read succeeds if the query node reaches the log and a current storage replica.

A one-way partition keeps the storage nodes from connecting to the log nodes. Records still reach them.
The control has no partition. Needs root and nft: the script runs in a network namespace of its own.
"""

import os
import subprocess
import sys
import time

from harness import IS_CONTROL, SqlError, Violation, check_promise, run_script, start_cluster
from storage_support import stop_node

STORAGE_GROUP_ID = 50_000


def main() -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with start_cluster("--query-nodes", "2") as cluster:
        for node in cluster.list_nodes("storage"):
            stop_node(cluster, node)
            with open(node["log_file"], "a") as log_file:
                node["pid"] = subprocess.Popen(node["command"], stdout=log_file, stderr=log_file, group=STORAGE_GROUP_ID).pid
        cluster.run_command("cluster", "status", "--wait")
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        if not IS_CONTROL:
            ports = ", ".join(node["address"].rsplit(":", 1)[1] for node in cluster.list_nodes("log"))
            rules = f"table inet partition {{ chain output {{ type filter hook output priority 0; meta skgid {STORAGE_GROUP_ID} tcp dport {{ {ports} }} drop; }}; }}\n"
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)")
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "child"})
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "grandchild", "parent": "child"})
        time.sleep(10)
        print("a page of child:", cluster.send_request("GET", "/v1/tenants/acme/branches/child/pages/1")[0])
        print("cluster problems:", cluster.call_api("GET", "/v1/cluster")["problems"])
        try:
            rows = cluster.execute_sql("acme", "grandchild", "SELECT v FROM t", url=cluster.query_urls[1])
        except SqlError as error:
            raise Violation(f"every replica is current and reachable, but the read failed: {error}") from None
        check_promise(rows == [[1]], f"expected [[1]], got {rows}")


if "PAGEFORK_TEST_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"PAGEFORK_TEST_NAMESPACE": "1"})
run_script(main, depends_on_timing=True)
