"""A storage node with a former cluster's disk returns no rows of that cluster.

A cluster of 0.1.0 is rebuilt on empty directories, with its addresses and join secret. Its storage nodes get the former
cluster's disks, and it is upgraded. With --control, the former cluster was upgraded too.
"""

import shutil
import time
from pathlib import Path

from harness import BINARY, FIRST_RELEASE_BINARY, IS_CONTROL, SqlError, check_promise, run_script, start_cluster, wait_until


def main() -> None:
    with start_cluster(binary=FIRST_RELEASE_BINARY) as cluster:

        def restart_cluster(binary: Path, is_rebuild: bool = False) -> None:
            for node in cluster.nodes:
                cluster.kill_node(node)
                if is_rebuild:
                    shutil.move(node["data_dir"], f"{node['data_dir']}.former")
            for node in cluster.nodes:
                cluster.binary = node["command"][0] = binary
                cluster.start_node(node)
            time.sleep(5)
            wait_until(lambda: cluster.run_command("cluster", "status", "--wait", check=False).returncode == 0, 60, "cluster start")

        def create_tenant(name: str) -> None:
            cluster.call_api("POST", "/v1/tenants", {"name": name})
            cluster.execute_sql(name, "main", "CREATE TABLE t (owner)", f"INSERT INTO t VALUES ('{name}')")

        create_tenant("alice")
        time.sleep(20)  # Exceeds the default --flush-age-ms.
        if IS_CONTROL:
            restart_cluster(BINARY)
        restart_cluster(FIRST_RELEASE_BINARY, is_rebuild=True)
        create_tenant("bob")
        for node in cluster.list_nodes("storage"):
            cluster.kill_node(node)
            shutil.rmtree(node["data_dir"])
            shutil.move(f"{node['data_dir']}.former", node["data_dir"])
        restart_cluster(BINARY)
        try:
            rows = cluster.execute_sql("bob", "main", "SELECT owner FROM t")
        except SqlError as error:
            print(f"the read was refused: {error}")
            return
        check_promise(rows != [["alice"]], f"the tenant bob read the former cluster's rows {rows}")


run_script(main, depends_on_timing=True)
