"""A PostgreSQL transaction succeeds if its query node reaches the log and storage nodes.

The link between two query nodes is cut while one forwards a session to the other. That session ends.
The control cuts no link. Requires root and nft.
"""

import os
import subprocess
import sys

import psycopg
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, open_session, run_sql


def main() -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with start_cluster("--query-nodes", "2") as cluster:
        for node in cluster.list_nodes("query"):
            cluster.kill_node(node)
            node["command"] = ["setpriv", "--regid=4242", "--clear-groups", *node["command"]]
            cluster.start_node(node)
        cluster.run_command("cluster", "status", "--wait")
        create_tenant(cluster, "shop", 18)
        run_sql(cluster, "shop", "main", "CREATE TABLE t (v int)")
        session = open_session(cluster, "shop", node_index=1)
        session.execute("BEGIN; INSERT INTO t VALUES (1)")
        if not IS_CONTROL:
            ports = ", ".join(node["address"].rpartition(":")[2] for node in cluster.list_nodes("query"))
            ruleset = f"table inet faults {{\nchain output {{\ntype filter hook output priority 0\nmeta skgid 4242 tcp dport {{ {ports} }} drop\n}}\n}}\n"
            subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)
        try:
            session.execute("COMMIT")
        except psycopg.OperationalError as error:
            check_promise(False, f"the forwarded transaction failed: {error}")


if os.environ.get("PAGEFORK_TEST_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"PAGEFORK_TEST_NAMESPACE": "1"})
run_script(main, depends_on_timing=True)
