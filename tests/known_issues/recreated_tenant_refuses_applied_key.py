"""A copy that applied before its tenant's deletion keeps its outcome.

A retry between the deletion and the name's reuse turns the outcome into 412. With --control, that retry is omitted.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:

        def send_fork() -> int:
            return cluster.send_request(
                "POST", "/v1/tenants/acme/branches", {"name": "job", "parent": "main"}, headers={"Idempotency-Key": "key"}
            )[0]

        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        assert send_fork() == 201
        cluster.call_api("DELETE", "/v1/tenants/acme")
        time.sleep(2)
        if not IS_CONTROL:
            send_fork()
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        status = send_fork()
        check_promise(status == 201, f"expected the stored status=201, got {status}")


run_script(main, depends_on_timing=True)
