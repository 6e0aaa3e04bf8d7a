"""With all controllers down, an existing tenant accepts a fork with an idempotency key, also just after an upgrade.
A query node that has restarted during that outage refuses it.

With --control, the tested binary also creates the cluster, so no upgrade occurs.
"""

import time

from harness import (
    BINARY,
    FIRST_RELEASE_BINARY,
    IS_CONTROL,
    check_promise,
    create_temporary_directory,
    run_script,
    start_cluster,
    wait_until,
)
from storage_support import restart_node

BRANCHES_PATH = "/v1/tenants/acme/branches"


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster(binary=BINARY if IS_CONTROL else FIRST_RELEASE_BINARY, data_directory=directory / "cluster") as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        with start_cluster(data_directory=directory / "cluster") as cluster:
            cluster.call_api("POST", BRANCHES_PATH, {"name": "before"}, headers={"Idempotency-Key": "before"})
            time.sleep(2)
            for node in cluster.list_nodes("controller"):
                cluster.kill_node(node)
            for node in cluster.list_nodes("query"):
                restart_node(cluster, node)
            wait_until(lambda: cluster.run_command("branch", "list", "acme", check=False).returncode == 0, 60, "start of the query node")
            cluster.call_api("POST", BRANCHES_PATH, {"name": "unkeyed"})
            start_time = time.monotonic()
            status, body = cluster.send_request("POST", BRANCHES_PATH, {"name": "keyed"}, headers={"Idempotency-Key": "keyed"})
            check_promise(status == 201, f"the keyed fork got {status} after {time.monotonic() - start_time:.1f} s: {body}")


run_script(main, depends_on_timing=True)
