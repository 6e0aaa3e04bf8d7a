"""A diff reports no difference for a branch that a forced recovery under 0.1.0 has given a new fork point. --control omits the recovery."""

import shutil
from pathlib import Path

from harness import FIRST_RELEASE_BINARY, IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster, wait_until
from query_node_support import try_sqlite_query

FLAGS = ("--log-nodes", "3", "--storage-nodes", "1", "--controller-nodes", "1", "--query-nodes", "1")


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster(*FLAGS, binary=FIRST_RELEASE_BINARY, data_directory=directory / "data") as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
            cluster.execute_sql("acme", "main", "CREATE TABLE users (name)")
            cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "feature"})
            if not IS_CONTROL:
                # Every later commit needs the first log node.
                cluster.kill_node(cluster.list_nodes("log")[2])
            wait_until(lambda: try_sqlite_query(cluster, "acme", "feature", "DROP TABLE IF EXISTS users") == [], 60, "the commit")
            if not IS_CONTROL:
                survivor, *lost_nodes = cluster.list_nodes("log")
                for node in [*lost_nodes, survivor]:
                    cluster.kill_node(node)
                cluster.start_node(survivor, "--force-recovery")
                wait_until(lambda: try_sqlite_query(cluster, "acme", "main", "INSERT INTO users VALUES (1)") == [], 120, "the recovery")
                for node in lost_nodes:
                    shutil.rmtree(Path(node["data_dir"]))
        with start_cluster(*FLAGS, data_directory=directory / "data") as cluster:
            output = cluster.run_command("branch", "diff", "acme", "feature").stdout
            check_promise("users" in output, f"the diff misses the dropped table: {output.strip()}")


run_script(main)
