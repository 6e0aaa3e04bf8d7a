"""Forced recovery of the log on a cluster of `pagefork up`."""

import shutil

from harness import Cluster, Node


def force_log_recovery(cluster: Cluster, survivor: Node) -> None:
    """Empties every log node but survivor, and restarts all of them with --force-recovery."""
    nodes = cluster.list_nodes("log")
    for node in nodes:
        if not node.get("is_stopped"):
            cluster.kill_node(node)
    for node in nodes:
        if node is not survivor:
            shutil.rmtree(node["command"][node["command"].index("--data-dir") + 1])
        cluster.start_node(node, "--force-recovery")
    cluster.run_command("cluster", "status", "--wait", "--timeout", "90s")
