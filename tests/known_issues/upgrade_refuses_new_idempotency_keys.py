"""Directly after an upgrade from 0.1.0, `branch create` fails, because its new Idempotency-Key is refused.

With --control, both runs use this release.
"""

from backup_support import SINGLE_NODES
from harness import BINARY, FIRST_RELEASE_BINARY, IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster


def main() -> None:
    first_binary = BINARY if IS_CONTROL else FIRST_RELEASE_BINARY
    with create_temporary_directory() as directory:
        with start_cluster(*SINGLE_NODES, binary=first_binary, data_directory=directory / "data") as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        with start_cluster(*SINGLE_NODES, data_directory=directory / "data") as cluster:
            cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "unkeyed"})
            result = cluster.run_command("branch", "create", "acme", "job", check=False)
            check_promise(result.returncode == 0, f"a fork without a key succeeded, but `branch create` failed: {result.stderr!r}")


run_script(main)
