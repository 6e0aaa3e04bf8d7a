"""No TTL or retention period ends early.

`--ttl 3,000s` must mean 3000 seconds or be refused. The control omits the thousands separator.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster

SEPARATOR = "" if IS_CONTROL else ","


def main() -> None:
    ttl, retention = f"3{SEPARATOR}000s", f"1{SEPARATOR}000 hours"
    problems = []
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        result = cluster.run_command("tenant", "update", "acme", "--retention", retention, check=IS_CONTROL)
        retention_seconds = cluster.call_api("GET", "/v1/tenants/acme")["retention_seconds"]
        if result.returncode == 0 and retention_seconds != 3_600_000:
            problems.append(f"--retention {retention!r} set retention_seconds={retention_seconds}, expected 3600000")
        if cluster.run_command("branch", "create", "acme", "work", "--ttl", ttl, check=IS_CONTROL).returncode == 0:
            cluster.execute_sql("acme", "work", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)")
            time.sleep(6)
            status, _ = cluster.send_request("GET", "/v1/tenants/acme/branches/work")
            if status != 200:
                undelete_status, _ = cluster.send_request("POST", "/v1/tenants/acme/branches/work/undelete")
                problems.append(f"6 s after --ttl {ttl}, GET returned {status} and undelete returned {undelete_status}")
    check_promise(not problems, "; ".join(problems))


run_script(main, depends_on_timing=True)
