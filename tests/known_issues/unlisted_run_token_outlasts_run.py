"""`token list` shows each token that still has access and can be revoked by ID.

The command of a `branch run` forks its branch and keeps its token. With --control it creates no fork.
"""

from access_support import create_tenant
from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        token = create_tenant(cluster, "acme")
        cluster.execute_sql("acme", "main", "CREATE TABLE orders AS SELECT 1 AS id")
        script = ("" if IS_CONTROL else '"$0" branch create acme copy && ') + 'echo "$PAGEFORK_TOKEN"'
        result = cluster.run_command(
            "branch", "run", "acme", "--", "sh", "-c", script, cluster.binary, env=cluster.environment | {"PAGEFORK_TOKEN": token}
        )
        listed_accesses = [entry["access"] for entry in cluster.call_api("GET", "/v1/tenants/acme/tokens")["tokens"]]
        try:
            rows = cluster.execute_sql(
                "acme", "copy", "INSERT INTO orders VALUES (2)", "SELECT id FROM orders", token=result.stdout.split()[-1]
            )
        except SqlError as error:
            return print(error)
        check_promise(
            "run" in listed_accesses, f"after the run, its token writes and reads {rows}, but the list has only {listed_accesses}"
        )


run_script(main)
