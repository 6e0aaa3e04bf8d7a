"""A tenant's audit log shows each request that changed it.

A tenant token purges a branch, with one letter of the tenant's name percent-encoded. With --control the name is not encoded.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from isolation_support import create_tenant


def main() -> None:
    with start_cluster() as cluster:
        token = create_tenant(cluster, "acme")
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "staging"})
        cluster.call_api("DELETE", f"/v1/tenants/{'acme' if IS_CONTROL else '%61cme'}/branches/staging?purge=true", token=token)
        time.sleep(3)
        actions = [event["action"] for event in cluster.call_api("GET", "/v1/audit?tenant=acme")["events"]]
        check_promise(
            any(action.startswith("DELETE") for action in actions), f"the branch was purged, but the audit log of acme has only {actions}"
        )


run_script(main, depends_on_timing=True)
