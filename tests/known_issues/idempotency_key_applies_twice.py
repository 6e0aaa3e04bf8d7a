"""The same request with the same Idempotency-Key and token applies once within ten minutes.

Usage: idempotency_key_applies_twice.py [tenant] [import] [drain] [--control]. The control omits the repeated request.
  tenant: a branch's purge is repeated after its tenant was deleted and created again.
  import: PUT B/database is repeated after the branch was reset.
  drain:  POST .../drain is repeated after the drain was cancelled.
"""

import sqlite3
import time

from harness import ARGUMENTS, IS_CONTROL, Cluster, check_promise, run_script, start_cluster


def repeat_purge(cluster: Cluster) -> bool:
    branches, headers = "/v1/tenants/acme/branches", {"Idempotency-Key": "purge-1"}
    cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
    cluster.call_api("POST", branches, {"name": "staging"})
    cluster.call_api("DELETE", f"{branches}/staging?purge=true", headers=headers)
    cluster.call_api("DELETE", "/v1/tenants/acme")
    cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
    cluster.call_api("POST", branches, {"name": "staging"})
    cluster.execute_sql("acme", "staging", "CREATE TABLE t AS SELECT 'only copy' AS v")
    if not IS_CONTROL:
        cluster.send_request("DELETE", f"{branches}/staging?purge=true", headers=headers)
    return cluster.send_request("GET", f"{branches}/staging")[0] != 200


def repeat_import(cluster: Cluster) -> bool:
    branch, headers = "/v1/tenants/beta/branches/staging", {"Idempotency-Key": "import-1"}
    database = sqlite3.connect(":memory:")
    database.execute("CREATE TABLE t AS SELECT 1 AS v")
    cluster.call_api("POST", "/v1/tenants", {"name": "beta"})
    cluster.call_api("POST", "/v1/tenants/beta/branches", {"name": "staging"})
    cluster.call_api("PUT", f"{branch}/database", database.serialize(), headers=headers)
    cluster.call_api("POST", f"{branch}/reset", {"source": "main"})
    if not IS_CONTROL:
        cluster.send_request("PUT", f"{branch}/database", database.serialize(), headers=headers)
    return cluster.execute_sql("beta", "staging", "SELECT name FROM sqlite_schema") != []


def repeat_drain(cluster: Cluster) -> bool:
    node_id, headers = cluster.list_nodes("storage")[0]["id"], {"Idempotency-Key": "drain-1"}
    cluster.call_api("POST", f"/v1/cluster/nodes/{node_id}/drain", headers=headers)
    cluster.call_api("DELETE", f"/v1/cluster/nodes/{node_id}/drain")
    if not IS_CONTROL:
        cluster.send_request("POST", f"/v1/cluster/nodes/{node_id}/drain", headers=headers)
    time.sleep(3)  # The query node's cluster map follows within a heartbeat interval.
    return any(node["draining"] for node in cluster.call_api("GET", "/v1/cluster")["nodes"])


def main() -> None:
    cases = {"tenant": repeat_purge, "import": repeat_import, "drain": repeat_drain}
    with start_cluster("--storage-nodes", "4") as cluster:
        failed_cases = [name for name in ARGUMENTS or cases if cases[name](cluster)]
        check_promise(not failed_cases, f"the repeated request applied a second time in the cases {failed_cases}")


run_script(main, depends_on_timing=True)
