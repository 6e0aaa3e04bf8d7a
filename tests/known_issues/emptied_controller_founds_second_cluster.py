"""An emptied controller that lists only itself in --join founds a second cluster if it starts before every other node.

Needs root. The cluster has grown from that controller to three. With --control, the controller keeps its disk.
"""

import subprocess
from contextlib import suppress

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes

FOUNDING_TIMEOUT_SECONDS = 25


def main() -> None:
    flags = ("--log-replicas", "1", "--storage-replicas", "1")
    with start_nodes(*flags, controller_count=1, log_count=1, storage_count=1, is_complete=False) as cluster:
        [founder] = cluster.list_nodes("controller")
        for _ in range(2):
            cluster.add_node("controller")
        cluster.wait_until_balanced()
        cluster.run_command("cluster", "status", "--wait", "--safe-to-stop", founder["address"])
        for node in cluster.nodes:
            cluster.kill_node(node)
        if not IS_CONTROL:
            cluster.erase_node(founder)
        cluster.start_node(founder)
        arguments = ["key", "recover", "--secret-file", cluster.directory / "credentials/join-secret", "--join", founder["address"]]
        with suppress(subprocess.TimeoutExpired):
            result = cluster.run_command(*arguments, check=False, timeout=FOUNDING_TIMEOUT_SECONDS)
            check_promise(
                result.returncode != 0 or result.stdout.strip() == cluster.admin_token,
                "one of three controllers serves alone, and has issued another cluster's admin token",
            )


run_script(main)
