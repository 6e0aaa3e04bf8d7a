"""`cluster status` lists no problem while two log followers cannot reach each other, although the leader's failure would then be an outage.

Needs root. --control cuts no link.
"""

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes

ATTEMPT_COUNT = 10


def main() -> None:
    with start_nodes("--partitions", "1", "--storage-replicas", "1", controller_count=1, storage_count=1) as cluster:
        leader = cluster.wait_for_preferred_leader(cluster.get_status()["partitions"][0]["id"])
        stop_arguments = ("cluster", "status", "--safe-to-stop", leader["address"])
        cluster.run_command(*stop_arguments, "--wait")
        if not IS_CONTROL:
            cluster.cut_link(*(node for node in cluster.list_nodes("log") if node is not leader))
        for _ in range(ATTEMPT_COUNT):
            is_safe_to_stop = cluster.run_command(*stop_arguments, check=False).returncode == 0
            check_promise(
                is_safe_to_stop or bool(cluster.get_status()["problems"]),
                "--safe-to-stop has detected the cut, but the status has problems=[]",
            )


run_script(main)
