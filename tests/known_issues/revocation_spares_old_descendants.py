"""Revoking a token ends every token that it created.

Under 0.1.0, a second tenant token creates a write token while the controllers are down, and the query nodes die with its audit
event. The creator is revoked after the upgrade. A refusal of that revocation is accepted. With --control, the event is stored.
"""

import time

from harness import (
    FIRST_RELEASE_BINARY,
    IS_CONTROL,
    SqlError,
    check_promise,
    create_temporary_directory,
    run_script,
    start_cluster,
    wait_until,
)


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster(binary=FIRST_RELEASE_BINARY, data_directory=directory / "data") as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
            creator = cluster.call_api("POST", "/v1/tenants/acme/tokens", {"access": "tenant"})
            for node in [] if IS_CONTROL else cluster.list_nodes("controller"):
                cluster.kill_node(node)
            descendant = cluster.call_api("POST", "/v1/tenants/acme/tokens", {"access": "write"}, token=creator["token"])
            for node in [] if IS_CONTROL else cluster.list_nodes("query"):
                cluster.kill_node(node)
            if IS_CONTROL:
                wait_until(lambda: descendant["id"] in str(cluster.call_api("GET", "/v1/audit")), 60, "the token's audit event")
        with start_cluster(data_directory=directory / "data") as cluster:
            status, _ = cluster.send_request("DELETE", f"/v1/tenants/acme/tokens/{creator['id']}")
            assert status < 500, f"the revocation returned {status}"
            time.sleep(8)
            try:
                cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", token=descendant["token"])
            except SqlError as error:
                print(f"the descendant was refused: {error}")
                return
            check_promise(status >= 400, f"8 s after its creator's revocation returned {status}, a token still commits")


run_script(main, depends_on_timing=True)
