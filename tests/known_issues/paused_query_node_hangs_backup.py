"""If its query node pauses, `backup create` waits 120 s for each 16 changed tenants, and renews its lock meanwhile.

With --control, the node is killed instead, and the command fails after its 60 s of retries.
"""

import signal
import subprocess
import time
from contextlib import suppress

from backup_support import SINGLE_NODES, create_s3_environment, start_command, start_s3_server
from harness import IS_CONTROL, check_promise, run_script, signal_node, start_cluster

TENANT_COUNT = 160
TIMEOUT_SECONDS = 200


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        for index in range(TENANT_COUNT):
            cluster.call_api("POST", "/v1/tenants", {"name": f"t{index}"})
        written_keys = []

        def stop_query_node(key: str) -> None:
            """The first upload is the lock, which follows the listing of the tenants."""
            if not written_keys:
                signal_node(cluster.list_nodes("query")[0], signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
            written_keys.append(key)

        with start_s3_server(stop_query_node) as s3_url:
            start_time = time.monotonic()
            creation = start_command(cluster, "backup", "create", "s3://bucket", **create_s3_environment(s3_url))
            with suppress(subprocess.TimeoutExpired):
                print(creation.communicate(timeout=TIMEOUT_SECONDS)[0], f"after {time.monotonic() - start_time:.0f} s")
            is_running = creation.poll() is None
            creation.kill()
            check_promise(
                not is_running,
                f"create still runs after {TIMEOUT_SECONDS} s without a response, and has written its lock {len(written_keys)} times",
            )


run_script(main)
