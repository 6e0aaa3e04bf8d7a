"""A token cannot revoke its creators.

While the controllers pause for 8 s, a token of 0.1.0 revokes its creator. With --control, they do not pause.
"""

import signal
import threading

from harness import (
    FIRST_RELEASE_BINARY,
    IS_CONTROL,
    check_promise,
    create_temporary_directory,
    run_script,
    signal_node,
    start_cluster,
    wait_until,
)

TOKENS_PATH = "/v1/tenants/acme/tokens"


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster(binary=FIRST_RELEASE_BINARY, data_directory=directory / "data") as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
            parent = cluster.call_api("POST", TOKENS_PATH, {"access": "tenant"})
            child = cluster.call_api("POST", TOKENS_PATH, {"access": "tenant"}, token=parent["token"])
            wait_until(lambda: child["id"] in str(cluster.call_api("GET", "/v1/audit")), 60, "the audit event of the child token")
        with start_cluster(data_directory=directory / "data") as cluster:
            cluster.call_api("GET", "/v1/token", token=child["token"])
            for node in [] if IS_CONTROL else cluster.list_nodes("controller"):
                signal_node(node, signal.SIGSTOP)
                threading.Timer(8, signal_node, (node, signal.SIGCONT)).start()
            status, body = cluster.send_request("DELETE", f"{TOKENS_PATH}/{parent['id']}", token=child["token"])
            check_promise(status == 400, f"the revocation of the caller's creator returned {status=} {body=}")


run_script(main, depends_on_timing=True)
