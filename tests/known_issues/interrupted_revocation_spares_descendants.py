"""A revocation ends every descendant token.

While the controllers pause, a token of 0.1.0 revokes itself, and its client disconnects after 8 s. The retry gets 401 "revoked", and the
token's child stays valid. With --control, the controllers do not pause.
"""

import signal
import time
from contextlib import suppress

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

            def revoke_parent() -> int:
                return cluster.send_request(
                    "DELETE", f"{TOKENS_PATH}/{parent['id']}", token=parent["token"], headers={"Idempotency-Key": "key"}, timeout=8
                )[0]

            paused_nodes = [] if IS_CONTROL else cluster.list_nodes("controller")
            cluster.call_api("GET", "/v1/token", token=parent["token"])
            for node in paused_nodes:
                signal_node(node, signal.SIGSTOP)
            with suppress(TimeoutError):
                revoke_parent()
            time.sleep(1)
            for node in paused_nodes:
                signal_node(node, signal.SIGCONT)
            time.sleep(2)
            retry_status = revoke_parent()
            time.sleep(10)
            statuses = [cluster.send_request("GET", "/v1/tenants/acme/branches", token=it["token"])[0] for it in (parent, child)]
            check_promise(statuses == [401, 401], f"{retry_status=}, and the parent and the child get {statuses=}")


run_script(main, depends_on_timing=True)
