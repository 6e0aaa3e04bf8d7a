"""At the instance limit, a tenant's login waits for another tenant's throttled stop, although other instances are idle.

With --control, the other tenant has the default write quota.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_branch, create_tenant, run_sql

MAX_INSTANCE_COUNT = 6
MAX_LOGIN_SECONDS = 20


def main() -> None:
    with start_cluster("--postgres-max-instances", str(MAX_INSTANCE_COUNT)) as cluster:
        for tenant in ("loader", "quiet1", "quiet2", "quiet3"):
            create_tenant(cluster, tenant, 18)
        create_branch(cluster, "loader", "job")
        if not IS_CONTROL:
            cluster.call_api("PATCH", "/v1/tenants/loader", {"quota": {"write_bytes_per_second": 256 << 10}})
        run_sql(
            cluster,
            "loader",
            "job",
            "CREATE UNLOGGED TABLE staging AS SELECT gen_random_uuid() a, gen_random_uuid() b FROM generate_series(1, 350000)",
        )

        # Every session ends at once, so each login beyond the limit finds five idle instances.
        durations = {}
        for branch in ("first", "second"):
            for tenant in ("quiet1", "quiet2", "quiet3"):
                create_branch(cluster, tenant, branch)
                start_time = time.monotonic()
                run_sql(cluster, tenant, branch, "SELECT 1")
                durations[f"{tenant}~{branch}"] = round(time.monotonic() - start_time, 1)
        print(f"login durations in seconds: {durations}")
        user = max(durations, key=durations.get)
        check_promise(
            durations[user] < MAX_LOGIN_SECONDS, f"the login of {user} waited {durations[user]} s for the write quota of another tenant"
        )


run_script(main)
