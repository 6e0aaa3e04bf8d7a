"""A PostgreSQL branch's history has no entry for a size change that follows its last transaction.

Two aborted inserts grow the branch, and the head's entry covers both. With --control, the inserts commit.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster, wait_until
from postgres_support import create_tenant, run_sql

BRANCH_PATH = "/v1/tenants/shop/branches/main"
INSERT_ROWS = "INSERT INTO items SELECT generate_series(1, 50000)"
MIN_GROWTH_BYTES = 1 << 20


def main() -> None:
    with start_cluster() as cluster:

        def get_logical_bytes() -> int:
            return cluster.call_api("GET", BRANCH_PATH)["logical_bytes"]

        def grow_branch() -> int:
            min_bytes = get_logical_bytes() + MIN_GROWTH_BYTES
            run_sql(cluster, "shop", "main", "BEGIN", INSERT_ROWS, "COMMIT" if IS_CONTROL else "ROLLBACK", "CHECKPOINT")
            wait_until(lambda: get_logical_bytes() >= min_bytes, 120, f"growth to {min_bytes} bytes")
            return get_logical_bytes()

        create_tenant(cluster, "shop", 18)
        run_sql(cluster, "shop", "main", "CREATE TABLE items (id integer) WITH (autovacuum_enabled = false)", "CHECKPOINT")
        expected_sizes = {grow_branch(), grow_branch()}
        sizes = {entry["logical_bytes"] for entry in cluster.call_api("GET", f"{BRANCH_PATH}/history")["entries"]}
        check_promise(expected_sizes <= sizes, f"expected entries with logical_bytes {expected_sizes}, got {sizes}")


# An automatic ANALYZE of a catalog counts as a transaction.
run_script(main, depends_on_timing=True)
