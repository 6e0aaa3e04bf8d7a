"""A retry with the same Idempotency-Key within ten minutes is safe.

A fork is applied by the previous release, and retried after the upgrade. With --control, both runs use this release.
"""

from harness import BINARY, FIRST_RELEASE_BINARY, IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster

FORK_REQUEST = ("POST", "/v1/tenants/acme/branches", {"name": "job"})
HEADERS = {"Idempotency-Key": "job-1"}


def main() -> None:
    first_binary = BINARY if IS_CONTROL else FIRST_RELEASE_BINARY
    with create_temporary_directory() as directory:
        with start_cluster(binary=first_binary, data_directory=directory / "data") as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
            cluster.call_api(*FORK_REQUEST, headers=HEADERS)
        with start_cluster(data_directory=directory / "data") as cluster:
            status, response = cluster.send_request(*FORK_REQUEST, headers=HEADERS)
            check_promise(status < 300, f"the retry of an applied fork returned {status}: {response}")


run_script(main)
