"""One controller's old disk loses no tenant.

The controllers move from A, B, C to A, D, E, while B and a query node are down. C is erased, and a tenant is created. All nodes
crash. A reboots from a disk that precedes the move, and B, C and that query node start before the others. With --control, that
query node has a map from after the move.
"""

import shutil
import time

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes


def main() -> None:
    with start_nodes("--partitions", "1", query_count=2) as cluster:
        node_a, node_b, node_c = cluster.list_nodes("controller")
        query_node = cluster.list_nodes("query")[1]
        old_disk = cluster.directory / "old-disk"
        cluster.kill_node(node_a)
        shutil.copytree(node_a["data_dir"], old_disk)
        cluster.start_node(node_a)
        cluster.wait_until_balanced()

        if not IS_CONTROL:
            cluster.kill_node(query_node)
        cluster.kill_node(node_b)
        for _ in range(2):
            cluster.add_node("controller")
        time.sleep(3)
        for node in (node_b, node_c):
            cluster.run_command("cluster", "drain", node["address"], "--timeout", "60s")
        cluster.run_command("cluster", "remove", node_c["address"])
        cluster.erase_node(node_c)
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        time.sleep(3)

        cluster.power_off_node(node_a)
        for node in cluster.nodes:
            cluster.kill_node(node)
        shutil.rmtree(node_a["data_dir"])
        old_disk.rename(node_a["data_dir"])
        first_nodes = [node_a, node_b, node_c, query_node]
        for nodes in (first_nodes, [node for node in cluster.nodes if node not in first_nodes]):
            for node in nodes:
                cluster.start_node(node)
            time.sleep(10)

        wait_until(lambda: cluster.send_request("GET", "/v1/tenants")[0] == 200, 20, "a successful listing of the tenants")
        names = [tenant["name"] for tenant in cluster.call_api("GET", "/v1/tenants")["tenants"]]
        check_promise(names == ["acme"], f"expected the tenants ['acme'], got {names}")


run_script(main, depends_on_timing=True)
