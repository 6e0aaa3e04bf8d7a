"""With all controllers down, an existing tenant accepts a fork with an idempotency key, also just after an upgrade.

With --control, the tested binary also creates the cluster, so no upgrade occurs.
"""

import time

from harness import BINARY, FIRST_RELEASE_BINARY, IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster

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
            cluster.call_api("POST", BRANCHES_PATH, {"name": "unkeyed"})
            start_time = time.monotonic()
            status, body = cluster.send_request("POST", BRANCHES_PATH, {"name": "keyed"}, headers={"Idempotency-Key": "keyed"})
            check_promise(status == 201, f"the keyed fork got {status} after {time.monotonic() - start_time:.1f} s: {body}")


run_script(main, depends_on_timing=True)
