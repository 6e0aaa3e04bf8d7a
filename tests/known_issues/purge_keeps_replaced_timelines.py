"""A purged or expired branch is gone together with the timelines that its resets replaced.

Usage: purge_keeps_replaced_timelines.py [expiry] [new_name] [--control].
  expiry:   the branch gets a TTL after its reset, and expires. The control deletes it before the TTL ends.
  new_name: the branch is deleted, undeleted with new_name, and purged. The control undeletes it under its own name.
"""

import time

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        restored_rows = {}
        for case in ARGUMENTS or ["expiry", "new_name"]:
            branches = f"/v1/tenants/{case}/branches"
            cluster.call_api("POST", "/v1/tenants", {"name": case})
            cluster.call_api("POST", branches, {"name": "staging"})
            cluster.execute_sql(case, "staging", "CREATE TABLE t AS SELECT 'secret' AS v")
            cluster.call_api("POST", f"{branches}/staging/reset", {"source": "main"})
            if case == "expiry":
                cluster.call_api("PATCH", f"{branches}/staging", {"ttl_seconds": 2})
                if IS_CONTROL:
                    cluster.call_api("DELETE", f"{branches}/staging")
                time.sleep(4)
            else:
                new_name = "staging" if IS_CONTROL else "renamed"
                cluster.call_api("DELETE", f"{branches}/staging")
                cluster.call_api("POST", f"{branches}/staging/undelete", {"new_name": new_name})
                cluster.call_api("DELETE", f"{branches}/{new_name}?purge=true")
            if cluster.send_request("POST", f"{branches}/staging/undelete", {"new_name": "restored"})[0] == 200:
                restored_rows[case] = cluster.execute_sql(case, "restored", "SELECT v FROM t")
        check_promise(not restored_rows, f"the replaced timeline outlived its branch: {restored_rows}")


run_script(main, depends_on_timing=True)
