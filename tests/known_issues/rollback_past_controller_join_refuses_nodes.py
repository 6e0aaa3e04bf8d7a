"""Controllers restored from copies that precede another controller's joining refuse every node, and report a healthy cluster.

With --control, no controller joins.
"""

import shutil
import time

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes


def main() -> None:
    with start_nodes() as cluster:
        controllers = cluster.list_nodes("controller")
        for node in controllers:
            cluster.kill_node(node)
            shutil.copytree(node["data_dir"], node["volume"] / "copy")
        for node in controllers:
            cluster.start_node(node)
        new_nodes = [] if IS_CONTROL else [cluster.add_node("controller")]
        cluster.wait_until_balanced()
        time.sleep(3)
        for node in new_nodes:
            cluster.kill_node(node)
        for node in controllers:
            cluster.power_off_node(node)
            shutil.rmtree(node["data_dir"])
            (node["volume"] / "copy").rename(node["data_dir"])
        for node in controllers:
            cluster.start_node(node)
        time.sleep(30)
        status = cluster.run_command("cluster", "status", "--wait", "--timeout", "10", check=False)
        refused_ids = [node["id"] for node in cluster.nodes if "did not issue the cluster map" in node["log_file"].read_text()]
        check_promise(status.returncode != 0 or not refused_ids, f"the status is healthy, although the controllers refuse {refused_ids}")


run_script(main, depends_on_timing=True)
