"""A branch whose TTL was removed stays live, or at least restorable.

While `branch run` is running, the tenant keeps its fork with `branch update --no-ttl`. With --control the
runner's TTL is long, so that no renewal follows the update.
"""

import subprocess
import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.run_command("tenant", "create", "acme")
        command = ["sh", "-c", 'echo "$PAGEFORK_BRANCH"; cat']
        with subprocess.Popen(
            [cluster.binary, "branch", "run", "acme", "--ttl", "1h" if IS_CONTROL else "15", "--", *command],
            env=cluster.environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        ) as runner:
            fork_name = runner.stdout.readline().strip()
            cluster.execute_sql("acme", fork_name, "CREATE TABLE results AS SELECT 42 AS value")
            cluster.run_command("branch", "update", "acme", fork_name, "--no-ttl")
            time.sleep(7)
            expires_at = cluster.call_api("GET", f"/v1/tenants/acme/branches/{fork_name}")["expires_at"]
        undelete = cluster.run_command("branch", "undelete", "acme", fork_name, check=False)
        query = cluster.run_command("sql", "acme", fork_name, "SELECT value FROM results", check=False)
        check_promise(
            "42" in query.stdout,
            f"after --no-ttl, {fork_name} had expires_at={expires_at} again and was deleted permanently: {undelete.stderr.splitlines()[:1]}",
        )


run_script(main, depends_on_timing=True)
