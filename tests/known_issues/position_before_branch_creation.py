"""A read or fork at a position returns the branch's data as of that position, or fails.

After `preview` is deleted and forked again, the LSN and the time of a commit on the former `preview` silently select the parent's data.
The control replaces the branch with a reset, after which the same requests give 410.
"""

import datetime
import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster

BRANCHES = "/v1/tenants/acme/branches"


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES ('old')")
        cluster.call_api("POST", BRANCHES, {"name": "preview"})
        cluster.execute_sql("acme", "preview", "UPDATE t SET v = 'new'")
        lsn = cluster.call_api("GET", f"{BRANCHES}/preview")["head_lsn"]
        time.sleep(1.5)
        timestamp = datetime.datetime.now(datetime.UTC).isoformat()
        time.sleep(1.5)

        def read_view() -> list[list[str]] | None:
            requests = [{"type": "execute", "stmt": {"sql": "SELECT v FROM t"}}, {"type": "close"}]
            status, response = cluster.send_request("POST", f"/db/acme/preview/at/{lsn}/v3/pipeline", {"requests": requests})
            return [[row[0]["value"]] for row in response["results"][0]["response"]["result"]["rows"]] if status == 200 else None

        assert read_view() == [["new"]]
        if IS_CONTROL:
            cluster.call_api("POST", f"{BRANCHES}/preview/reset", {"source": "main"})
        else:
            cluster.call_api("DELETE", f"{BRANCHES}/preview")
            cluster.call_api("POST", BRANCHES, {"name": "preview"})

        results = {f"/at/{lsn}/": read_view()}
        for name, position in [("fork_at_lsn", {"lsn": lsn}), ("fork_at_timestamp", {"timestamp": timestamp})]:
            status, _ = cluster.send_request("POST", BRANCHES, {"name": name, "parent": "preview", **position})
            results[name] = cluster.execute_sql("acme", name, "SELECT v FROM t") if status == 201 else None
        print(results)
        check_promise(all(rows in (None, [["new"]]) for rows in results.values()), f"expected [['new']] or an error, got {results}")


run_script(main, depends_on_timing=True)
