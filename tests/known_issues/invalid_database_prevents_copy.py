"""`branch create --detach` fails on a fork that was created during its parent's DROP DATABASE.

The script forks at each LSN of that statement. With --control, it forks only before and after it.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_branch
from reports_support import SINGLE_NODES, create_postgres_tenant, run_sql


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        create_postgres_tenant(cluster, "shop", 18)
        [(first_lsn,)] = run_sql(
            cluster, "shop", "main", "CREATE TABLE orders AS SELECT 1 AS id", "CREATE DATABASE shadow", "SELECT pagefork_lsn()"
        )
        [(last_lsn,)] = run_sql(cluster, "shop", "main", "DROP DATABASE shadow", "SELECT pagefork_lsn()")
        for lsn in (first_lsn, last_lsn) if IS_CONTROL else range(last_lsn, first_lsn, -1):
            create_branch(cluster, "shop", f"fork{lsn}", lsn=lsn, ttl_seconds=600)
            result = cluster.run_command("branch", "create", "shop", f"copy{lsn}", "--parent", f"fork{lsn}", "--detach", check=False)
            check_promise(result.returncode == 0, f"--detach of the fork at lsn={lsn} fails: {result.stderr.partition('error: ')[2]!r}")
            check_promise(run_sql(cluster, "shop", f"copy{lsn}", "TABLE orders") == [(1,)], f"the copy of lsn={lsn} lacks the row")


run_script(main)
