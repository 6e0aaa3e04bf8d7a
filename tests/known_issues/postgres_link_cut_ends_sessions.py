"""A PostgreSQL transaction succeeds if its query node reaches the log and storage nodes.

Two query nodes cannot connect to each other. Each login through one takes the branch over, and ends the other's sessions.
The control cuts no link. Requires root and nft.
"""

import os
import subprocess
import sys

import psycopg
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, open_session, retry_sql, run_sql


def main() -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with start_cluster("--query-nodes", "2") as cluster:
        for node in cluster.list_nodes("query"):
            cluster.kill_node(node)
            node["command"] = ["setpriv", "--regid=4242", "--clear-groups", *node["command"]]
            cluster.start_node(node)
        cluster.run_command("cluster", "status", "--wait")
        create_tenant(cluster, "shop", 18)
        retry_sql(cluster, "shop", "main", "CREATE TABLE t (v int)", node_index=1)
        if not IS_CONTROL:
            ports = ", ".join(node["address"].rpartition(":")[2] for node in cluster.list_nodes("query"))
            ruleset = f"table inet faults {{\nchain output {{\ntype filter hook output priority 0\nmeta skgid 4242 tcp dport {{ {ports} }} drop\n}}\n}}\n"
            subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)
        errors = []
        for index in range(1, 5):
            session = open_session(cluster, "shop", node_index=index % 2)
            session.execute(f"BEGIN; INSERT INTO t VALUES ({index})")
            run_sql(cluster, "shop", "main", "SELECT 1", node_index=1 - index % 2)
            try:
                session.execute("COMMIT")
            except psycopg.Error as error:
                errors.append(str(error))
            session.close()
        check_promise(not errors, f"{len(errors)} of 4 transactions failed: {errors[:1]}")


if os.environ.get("PAGEFORK_TEST_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"PAGEFORK_TEST_NAMESPACE": "1"})
run_script(main, depends_on_timing=True)
