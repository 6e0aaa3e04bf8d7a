"""`branch run` deletes its own fork, and no other branch.

A tenant is deleted and created again while a `branch run` with the admin token is running. The new tenant's first
fork gets the same generated name. With --control, that fork has another name.
"""

import json
import subprocess
import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.run_command("tenant", "create", "acme")
        command = ["sh", "-c", 'echo "$PAGEFORK_BRANCH"; cat']
        with subprocess.Popen(
            [cluster.binary, "branch", "run", "acme", "--ttl", "15", "--", *command],
            env=cluster.environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        ) as runner:
            runner.stdout.readline()
            cluster.run_command("tenant", "delete", "acme")
            cluster.run_command("tenant", "create", "acme")
            name_arguments = ["other"] if IS_CONTROL else []
            branch_name = json.loads(cluster.run_command("branch", "create", "acme", *name_arguments, "--json").stdout)["name"]
            cluster.execute_sql("acme", branch_name, "CREATE TABLE results AS SELECT 42 AS value")
            time.sleep(7)
        query = cluster.run_command("sql", "acme", branch_name, "SELECT value FROM results", check=False)
        restorable_branches = cluster.call_api("GET", "/v1/tenants/acme/branches?deleted=true")["branches"]
        check_promise(
            "42" in query.stdout,
            f"the former tenant's runner deleted the new tenant's permanent branch {branch_name}; restorable branches: {restorable_branches}",
        )


run_script(main, depends_on_timing=True)
