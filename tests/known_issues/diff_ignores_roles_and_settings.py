"""A PostgreSQL `branch diff --exit-code` reports no difference for roles, comments, settings and the values of sequences.

Its output does not say that it skipped them. With --control, each fork also creates a table.
"""

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_branch, create_tenant, run_sql

CHANGES = {
    "role": "CREATE ROLE reporter",
    "comment": "COMMENT ON SEQUENCE numbers IS 'invoice numbers'",
    "setting": "ALTER DATABASE postgres SET timezone = 'Asia/Tokyo'",
    "sequence": "SELECT setval('numbers', 1000)",
}
# About one diff in 180 has failed or reported something, for an unknown reason.
ATTEMPT_COUNT = 3


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        for attempt_index in range(ATTEMPT_COUNT):
            tenant = f"shop{attempt_index}"
            create_tenant(cluster, tenant, 18)
            run_sql(cluster, tenant, "main", "CREATE SEQUENCE numbers")
            create_branch(cluster, tenant, "dev")
            run_sql(cluster, tenant, "dev", *CHANGES.values(), *(["CREATE TABLE items ()"] if IS_CONTROL else []))
            diff = cluster.run_command("branch", "diff", tenant, "dev", "--exit-code", check=False)
            print(diff)
            omitted_kinds = [kind for kind in CHANGES if kind not in (diff.stdout + diff.stderr).lower()]
            check_promise(diff.returncode != 0 or not omitted_kinds, f"the diff exits with 0 and omits {omitted_kinds}: {diff.stdout!r}")


run_script(main)
