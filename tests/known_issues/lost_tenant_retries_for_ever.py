"""After a forced recovery has lost a tenant, each keyed request gets 503 and a false cause, on a healthy cluster.

--control sends no Idempotency-Key.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from record_support import force_log_recovery


def main() -> None:
    with start_cluster() as cluster:
        survivor = cluster.list_nodes("log")[0]
        time.sleep(2)
        cluster.kill_node(survivor)
        survivor["is_stopped"] = True
        time.sleep(2)
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        force_log_recovery(cluster, survivor)
        for attempt in range(15):
            time.sleep(1)
            status, response = cluster.send_request(
                "POST", "/v1/tenants/acme/branches", {}, headers={} if IS_CONTROL else {"Idempotency-Key": f"key-{attempt}"}
            )
        print("problems:", cluster.call_api("GET", "/v1/cluster")["problems"])
        print(
            "list:",
            cluster.send_request("GET", "/v1/tenants"),
            "creation:",
            cluster.send_request("POST", "/v1/tenants", {"name": "acme"})[0],
        )
        check_promise(status != 503, f"15 s after the recovery, a fork with a new key gets {status}: {response}")


run_script(main)
