"""A SQLite `branch diff` misses an update from positive to negative infinity. The control uses a finite number."""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_branch
from reports_support import SINGLE_NODES


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.run_command("tenant", "create", "acme")
        cluster.execute_sql("acme", "main", f"CREATE TABLE limits AS SELECT {'1e300' if IS_CONTROL else '9e999'} AS threshold")
        create_branch(cluster, "acme", "feature")
        cluster.execute_sql("acme", "feature", "UPDATE limits SET threshold = -threshold")
        output = cluster.run_command("branch", "diff", "acme", "feature").stdout
        check_promise("1 updated" in output, f"one row was updated, but the diff prints {output!r}")


run_script(main)
