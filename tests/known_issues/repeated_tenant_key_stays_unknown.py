"""A repeated request with an Idempotency-Key gets a final response while nothing has failed.

A tenant is created with a key, and then deleted. The client repeats the creation, as after a lost response.
--control does not delete the tenant.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster

RETRY_COUNT = 20


def main() -> None:
    with start_cluster() as cluster:
        request, headers = ("POST", "/v1/tenants", {"name": "shop"}), {"Idempotency-Key": "create-shop"}
        cluster.call_api(*request, headers=headers)
        if not IS_CONTROL:
            cluster.call_api("DELETE", "/v1/tenants/shop")
        for _ in range(RETRY_COUNT):
            status, response = cluster.send_request(*request, headers=headers)
            if status != 503:
                break
            time.sleep(1)
        check_promise(status != 503, f"{RETRY_COUNT} repetitions of an applied request got 503 from a healthy cluster: {response}")


run_script(main)
