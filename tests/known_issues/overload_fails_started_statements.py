"""Under overload, tenants above their share are slowed, and light tenants are not.

Twelve tenants with 24 clients each sort a 3 MB table for 25 s, on a query node with four cores. A light tenant runs the same query from one
client, once a second. A refusal of a whole request with status 429 or 503 is accepted for the busy tenants; the failure of a statement that
has already run is not. --control gives each tenant one client.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster

BUSY_TENANTS = [f"busy-{index}" for index in range(12)]
CLIENT_COUNT = 1 if IS_CONTROL else 24
DURATION_SECONDS = 25
STATEMENTS = ["BEGIN", "SELECT length(v) FROM t LIMIT 1", "SELECT count(*) FROM (SELECT v FROM t GROUP BY v)", "COMMIT"]


def run_client(cluster: Cluster, tenant: str, deadline: float) -> Counter:
    outcomes: Counter = Counter()
    body = {"requests": [{"type": "execute", "stmt": {"sql": sql}} for sql in STATEMENTS] + [{"type": "close"}]}
    while time.monotonic() < deadline:
        status, response = cluster.send_request("POST", f"/db/{tenant}/main/v3/pipeline", body, timeout=90)
        errors = [(index, result["error"]) for index, result in enumerate(response.get("results", [])) if result["type"] == "error"]
        if status != 200 or (errors and errors[0][0] < 2):
            outcome = "refused"
        else:
            outcome = f"failed midway: {errors[0][1]['code']}" if errors else "succeeded"
        outcomes[tenant.partition("-")[0], outcome] += 1
        time.sleep(1 if tenant == "light" or outcome != "succeeded" else 0)
    return outcomes


def main() -> None:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
    with start_cluster() as cluster:
        for tenant in ["light", *BUSY_TENANTS]:
            cluster.call_api("POST", "/v1/tenants", {"name": tenant})
            cluster.execute_sql(
                tenant,
                "main",
                "CREATE TABLE t AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 30000) SELECT randomblob(100) v FROM n",
            )
        clients, deadline = ["light", *BUSY_TENANTS * CLIENT_COUNT], time.monotonic() + DURATION_SECONDS
        with ThreadPoolExecutor(len(clients)) as pool:
            outcomes = sum(pool.map(lambda tenant: run_client(cluster, tenant, deadline), clients), Counter())
        for key, count in sorted(outcomes.items()):
            print(count, *key)
        failure_count = sum(
            count for (kind, outcome), count in outcomes.items() if outcome.startswith("failed") or (kind, outcome) == ("light", "refused")
        )
        check_promise(
            not failure_count,
            f"{failure_count} of {outcomes.total()} transactions failed after they had started, or belong to the light tenant",
        )


run_script(main, depends_on_timing=True)
