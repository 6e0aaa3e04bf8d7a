"""A mismatched Pagefork-If field changes nothing.

With the fields in two Pagefork-If header lines, as `curl -H ... -H ...` sends them, the second line is ignored and the branch is purged.
The control sends both fields in one line.
"""

import http.client
from urllib.parse import urlsplit

from harness import IS_CONTROL, check_promise, run_script, start_cluster

BRANCHES = "/v1/tenants/acme/branches"


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        branch = cluster.call_api("POST", BRANCHES, {"name": "preview", "ttl_seconds": 3600})
        fields = [f"timeline_id={branch['timeline_id']}", "restorable=true"]
        connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc, timeout=30)
        connection.putrequest("DELETE", f"{BRANCHES}/preview")
        connection.putheader("Authorization", f"Bearer {cluster.admin_token}")
        for value in ["&".join(fields)] if IS_CONTROL else fields:
            connection.putheader("Pagefork-If", value)
        connection.endheaders()
        status = connection.getresponse().status
        check_promise(
            cluster.send_request("GET", f"{BRANCHES}/preview")[0] == 200,
            f"DELETE with restorable=true returned {status} and purged a branch that has a TTL; expected 412 or 400",
        )


run_script(main)
