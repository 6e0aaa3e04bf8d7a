"""A fork at the previous_lsn of a schema_change does not undo a CONCURRENTLY statement.

After DETACH PARTITION CONCURRENTLY, the fork's table still lacks the partition's rows. After DROP INDEX CONCURRENTLY, the fork's
unique index accepts duplicates. With --control, the statements run without CONCURRENTLY.
"""

import psycopg
from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster
from postgres_support import create_branch, create_tenant, run_sql

MODIFIER = "" if IS_CONTROL else "CONCURRENTLY"


def run_and_undo(cluster: Cluster, tenant: str, statement: str, branch: str) -> None:
    """Forks branch at the previous_lsn of the oldest schema_change that statement has caused."""
    [(start_lsn,)] = run_sql(cluster, tenant, "main", "SELECT pagefork_lsn()")
    run_sql(cluster, tenant, "main", statement)
    entries = cluster.call_api("GET", f"/v1/tenants/{tenant}/branches/main/history")["entries"]
    lsn = min(entry["previous_lsn"] for entry in entries if entry["event"] == "schema_change" and entry["lsn"] > start_lsn)
    create_branch(cluster, tenant, branch, lsn=lsn)


def main() -> None:
    violations = []
    with start_cluster() as cluster:
        for major_version in (15, 18):
            tenant = f"shop{major_version}"
            create_tenant(cluster, tenant, major_version)
            run_sql(
                cluster,
                tenant,
                "main",
                "CREATE TABLE orders (id int) PARTITION BY RANGE (id)",
                "CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (0) TO (100)",
                "INSERT INTO orders SELECT generate_series(0, 99)",
                "CREATE TABLE users AS SELECT 'ann' AS name",
                "CREATE UNIQUE INDEX users_name ON users (name)",
            )
            run_and_undo(cluster, tenant, f"ALTER TABLE orders DETACH PARTITION orders_1 {MODIFIER}", "before-detach")
            [(row_count,)] = run_sql(cluster, tenant, "before-detach", "SELECT count(*) FROM orders")
            if row_count != 100:
                violations.append(f"version {major_version}: before the DETACH, orders has {row_count} of 100 rows")
            run_and_undo(cluster, tenant, f"DROP INDEX {MODIFIER} users_name", "before-drop")
            try:
                run_sql(cluster, tenant, "before-drop", "INSERT INTO users VALUES ('ann')")
                violations.append(f"version {major_version}: before the DROP INDEX, the unique index accepts a duplicate")
            except psycopg.errors.UniqueViolation:
                pass
    check_promise(not violations, str(violations))


run_script(main)
