"""An owner that is cut off from storage, but not from other query nodes, is never replaced.

Query node 1 reaches every node, yet its connections fail for as long as node 0's links are cut. Needs root, nft and setpriv.
With --control, node 1 is the owner.
"""

import os
import subprocess
import sys
import time

from harness import IS_CONTROL, Violation, run_script, start_cluster
from postgres_support import create_branch, create_tenant, get_query_node, open_session, retry_sql, run_sql

GROUP_ID = 4242
CUT_SECONDS = 45


def main() -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with start_cluster("--query-nodes", "2") as cluster:
        create_tenant(cluster, "shop", 18)
        run_sql(cluster, "shop", "main", "CREATE TABLE orders AS SELECT generate_series(1, 100000) AS id")
        create_branch(cluster, "shop", "staging")
        # The firewall identifies node 0 by its group.
        node = get_query_node(cluster, 0)
        cluster.kill_node(node)
        node["command"] = ["setpriv", f"--regid={GROUP_ID}", "--clear-groups", *node["command"]]
        cluster.start_node(node)
        owner_index = int(IS_CONTROL)
        retry_sql(cluster, "shop", "staging", "SELECT 1", node_index=owner_index)
        idle_session = open_session(cluster, "shop", "staging", node_index=owner_index)

        ports = ", ".join(peer["address"].rpartition(":")[2] for peer in cluster.list_nodes("storage"))
        rule = f"meta skgid {GROUP_ID} tcp dport {{ {ports} }} drop"
        ruleset = f"table inet faults {{\nchain output {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)

        errors, deadline = [], time.monotonic() + CUT_SECONDS
        url = cluster.query_urls[1].replace("http://", "postgresql://shop~staging@").rstrip("/") + "/postgres"
        while time.monotonic() < deadline:
            command = ["timeout", "20", "psql", url, "--no-psqlrc", "--command", "SELECT count(*) FROM orders"]
            result = subprocess.run(command, env=cluster.environment, capture_output=True, text=True)
            if result.returncode == 0:
                break
            errors.append(result.stderr.rpartition("FATAL:")[2].strip() or "no response within 20 s")
        subprocess.run(["nft", "delete", "table", "inet", "faults"], check=True)
        idle_session.close()
    if result.returncode:
        raise Violation(f"through the fully connected node, all {len(errors)} attempts in {CUT_SECONDS} s failed: {errors[-1]}")


if os.environ.get("HAS_NETWORK_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"HAS_NETWORK_NAMESPACE": "1"})
run_script(main, depends_on_timing=True)
