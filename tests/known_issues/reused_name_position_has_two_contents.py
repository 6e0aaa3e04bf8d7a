"""One /at/LSN/ URL returns one content, or an error. Cases:
  fork (default): `preview` is deleted and forked again, at the LSN of the URL.
  undelete: `preview` is deleted, and an earlier holder of the name is undeleted.
With --control, the name is not used again.
"""

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster

BRANCHES_PATH = "/v1/tenants/acme/branches"


def main() -> None:
    with start_cluster() as cluster:

        def read_value(lsn: int) -> str | None:
            body = {"requests": [{"type": "execute", "stmt": {"sql": "SELECT body FROM notes"}}]}
            status, response = cluster.send_request("POST", f"/db/acme/preview/at/{lsn}/v3/pipeline", body)
            if status != 200 or response["results"][0]["type"] == "error":
                return None
            return response["results"][0]["response"]["result"]["rows"][0][0]["value"]

        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE notes AS SELECT 'initial' AS body")
        first_timeline_id = cluster.call_api("POST", BRANCHES_PATH, {"name": "preview"})["timeline_id"]
        cluster.call_api("DELETE", f"{BRANCHES_PATH}/preview")
        cluster.call_api("POST", BRANCHES_PATH, {"name": "preview"})
        for branch in ("preview", "main"):
            cluster.execute_sql("acme", branch, f"UPDATE notes SET body = 'written on {branch}'")
        lsn = cluster.call_api("GET", f"{BRANCHES_PATH}/main")["head_lsn"]
        expected_value = read_value(lsn)
        if expected_value != "written on preview":
            raise RuntimeError(f"the first read returned {expected_value!r}")

        cluster.call_api("DELETE", f"{BRANCHES_PATH}/preview")
        name = "other" if IS_CONTROL else "preview"
        if ARGUMENTS == ["undelete"]:
            cluster.call_api("POST", f"{BRANCHES_PATH}/preview/undelete", {"timeline_id": first_timeline_id, "new_name": name})
        else:
            cluster.call_api("POST", BRANCHES_PATH, {"name": name})
        value = read_value(lsn)
        check_promise(value in (None, expected_value), f"/db/acme/preview/at/{lsn}/ returned {expected_value!r}, and then {value!r}")


run_script(main)
