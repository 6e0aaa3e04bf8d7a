"""Revoking a token ends every token that it created.

Under the previous release, a second tenant token creates a write token. It is revoked after the upgrade. A refusal of that
revocation is accepted. With --control, both runs use this release.
"""

import time

from harness import BINARY, FIRST_RELEASE_BINARY, IS_CONTROL, SqlError, check_promise, create_temporary_directory, run_script, start_cluster


def main() -> None:
    first_binary = BINARY if IS_CONTROL else FIRST_RELEASE_BINARY
    with create_temporary_directory() as directory:
        with start_cluster(binary=first_binary, data_directory=directory / "data") as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
            creator = cluster.call_api("POST", "/v1/tenants/acme/tokens", {"access": "tenant"})
            descendant = cluster.call_api("POST", "/v1/tenants/acme/tokens", {"access": "write"}, token=creator["token"])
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
