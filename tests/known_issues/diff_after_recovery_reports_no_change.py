"""After a forced recovery that loses no commit, `branch diff --exit-code` reports a changed branch as unchanged.

--control omits the recovery.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from record_support import force_log_recovery


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE orders (id)", "CREATE TABLE users (id)", "INSERT INTO users VALUES (1)")
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "migration"})
        cluster.execute_sql("acme", "migration", "DROP TABLE orders", "DELETE FROM users")
        time.sleep(2)
        if not IS_CONTROL:
            force_log_recovery(cluster, cluster.list_nodes("log")[0])
        assert [cluster.execute_sql("acme", name, "SELECT count(*) FROM users") for name in ("main", "migration")] == [[[1]], [[0]]]
        print("history:", cluster.call_api("GET", "/v1/tenants/acme/branches/migration/history")["entries"])
        result = cluster.run_command("branch", "diff", "acme", "migration", "--exit-code", check=False)
        check_promise(
            result.returncode != 0,
            f"the branch has dropped a table and deleted a row, but the diff exits with 0: {(result.stdout + result.stderr).strip()!r}",
        )


run_script(main)
