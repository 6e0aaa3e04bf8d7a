"""After a forced recovery, a branch that no lost entry touched is readable at its surviving head.

One log node fails a second after a commit. The other two later lose their disks, and all three start with --force-recovery.
No commit is lost. In between, tenant `purge` purges the parent of its branch `release`, and tenant `retention` shortens its retention.
Tenant `idle` has a short retention and does nothing. --control leaves the purge and the retention change out.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes

ROW_COUNT = 100
QUERY = "SELECT version, count(*) FROM t GROUP BY version"
WRITTEN_BRANCHES = {"purge": "staging", "retention": "main", "idle": "main"}
READ_BRANCHES = WRITTEN_BRANCHES | {"purge": "release"}


def main() -> None:
    with start_nodes("--partitions", "1", controller_count=1) as cluster:
        numbers = f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {ROW_COUNT})"
        for tenant, branch in WRITTEN_BRANCHES.items():
            cluster.call_api("POST", "/v1/tenants", {"name": tenant} | ({"retention_seconds": 1} if tenant == "idle" else {}))
            if branch != "main":
                cluster.call_api("POST", f"/v1/tenants/{tenant}/branches", {"name": branch})
            cluster.execute_sql(
                tenant, branch, "CREATE TABLE t (version, body)", f"{numbers} INSERT INTO t SELECT 'old', randomblob(3000) FROM n"
            )
        # The storage nodes flush, and the log trims these commits.
        time.sleep(25)
        *lost_nodes, survivor = cluster.list_nodes("log")
        for tenant, branch in WRITTEN_BRANCHES.items():
            cluster.execute_sql(tenant, branch, "UPDATE t SET version = 'new', body = randomblob(3000) WHERE rowid > 10")
        cluster.call_api("POST", "/v1/tenants/purge/branches", {"name": "release", "parent": "staging"})
        expected_rows = cluster.execute_sql("purge", "release", QUERY)
        time.sleep(1)
        cluster.kill_node(survivor)
        time.sleep(2)
        if not IS_CONTROL:
            cluster.call_api("DELETE", "/v1/tenants/purge/branches/staging?purge=true")
            cluster.call_api("PATCH", "/v1/tenants/retention", {"retention_seconds": 1})
        time.sleep(40)
        for node in lost_nodes:
            cluster.erase_node(node)
        for node in cluster.list_nodes("log"):
            cluster.start_node(node, "--force-recovery")
        wait_until(lambda: "forcing recovery" in survivor["log_file"].read_text(), 60, "the forced recovery")
        time.sleep(8)
        cluster.restart_query_nodes()
        results = {f"{tenant}/{branch}": cluster.try_sql(tenant, QUERY, branch=branch) for tenant, branch in READ_BRANCHES.items()}
        verification = cluster.run_command("cluster", "verify", check=False)
        print(f"problems: {cluster.get_status()['problems']}; cluster verify exits with {verification.returncode}")
        check_promise(all(result == expected_rows for result in results.values()), f"expected {expected_rows}, got {results}")


run_script(main, depends_on_timing=True)
