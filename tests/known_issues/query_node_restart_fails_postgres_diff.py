"""A PostgreSQL diff fails if its query node restarts. --control omits the restart."""

import subprocess
from contextlib import closing

from harness import IS_CONTROL, check_promise, run_script, start_cluster, wait_until
from query_node_support import restart_query_node
from reports_support import SINGLE_NODES, create_postgres_tenant, open_session, run_sql


def main() -> None:
    with start_cluster(*SINGLE_NODES, "--query-nodes", "1") as cluster:
        create_postgres_tenant(cluster, "shop", 15)
        run_sql(cluster, "shop", "main", "CREATE TABLE orders ()")
        cluster.run_command("branch", "create", "shop", "feature")
        command = [cluster.binary, "branch", "diff", "shop", "feature", "--base", "main"]
        with closing(open_session(cluster, "shop", "main")) as session:
            session.execute("BEGIN; LOCK TABLE orders")
            process = subprocess.Popen(command, env=cluster.environment, stderr=subprocess.PIPE, text=True)
            wait_until(lambda: session.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchall(), 120, "the diff's wait for the lock")
            if not IS_CONTROL:
                restart_query_node(cluster)
        _, error = process.communicate(timeout=300)
        check_promise(process.returncode == 0, f"the diff failed: {error.strip()[-300:]!r}")


run_script(main)
