"""A `Pagefork-If` field that does not apply to a request gives 400.

The request is a PATCH of a branch, with `restorable=true`. --control sends `source_timeline_id`, which does not apply either.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.run_command("branch", "create", "acme", "staging")
        headers = {"Pagefork-If": "source_timeline_id=1" if IS_CONTROL else "restorable=true"}
        status, response = cluster.send_request("PATCH", "/v1/tenants/acme/branches/staging", {"ttl_seconds": 3600}, headers=headers)
        check_promise(status != 200, f"PATCH with {headers} returned 200, expected 400")
        assert status == 400 and "does not apply" in response["message"], f"PATCH returned {status}: {response}"


run_script(main)
