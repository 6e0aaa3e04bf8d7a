"""A PostgreSQL `branch diff --exit-code` reports a table whose privileges equal those of the fork point.

The control rolls each script back.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_branch
from reports_support import SINGLE_NODES, create_postgres_tenant, run_sql

CREATE_TABLES = (
    "CREATE ROLE app; CREATE ROLE analyst; CREATE TABLE users (); CREATE TABLE orders (); GRANT SELECT ON orders TO app, analyst"
)
SCRIPTS = {
    "reverted": "GRANT SELECT ON users TO app; REVOKE SELECT ON users FROM app",
    "reapplied": "REVOKE ALL ON orders FROM app; GRANT SELECT ON orders TO app",
}


def main() -> None:
    failures = []
    with start_cluster(*SINGLE_NODES) as cluster:
        create_postgres_tenant(cluster, "shop", 15)
        run_sql(cluster, "shop", "main", CREATE_TABLES)
        for branch, script in SCRIPTS.items():
            create_branch(cluster, "shop", branch)
            run_sql(cluster, "shop", branch, "BEGIN", script, "ROLLBACK" if IS_CONTROL else "COMMIT")
            result = cluster.run_command("branch", "diff", "shop", branch, "--exit-code", check=False)
            if result.returncode:
                failures.append(f"{branch}: status {result.returncode}, {result.stdout + result.stderr!r}")
    check_promise(not failures, "; ".join(failures))


run_script(main)
