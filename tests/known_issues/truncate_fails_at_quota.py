"""At the storage quota, TRUNCATE fails for each table with an index or a text column.

With --control, the table has neither.
"""

import psycopg
from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster, wait_until
from postgres_support import create_tenant, run_sql


def is_at_quota(cluster: Cluster, tenant: str) -> bool:
    try:
        run_sql(cluster, tenant, "main", "INSERT INTO events SELECT nextval('ids'), (random() * 1e9)::int FROM generate_series(1, 20000)")
    except psycopg.errors.DiskFull:
        return True
    return False


def main() -> None:
    errors = []
    with start_cluster() as cluster:
        for major_version in (15, 18):
            tenant = f"shop{major_version}"
            create_tenant(cluster, tenant, major_version, quota={"max_storage_bytes": 32 << 20})
            columns = "id bigint, payload int" if IS_CONTROL else "id bigint PRIMARY KEY, payload text"
            run_sql(cluster, tenant, "main", "CREATE SEQUENCE ids", f"CREATE TABLE events ({columns})")
            wait_until(lambda: is_at_quota(cluster, tenant), 60, "SQLSTATE 53100")
            try:
                run_sql(cluster, tenant, "main", "TRUNCATE events")
            except psycopg.Error as error:
                errors.append(f"version {major_version}: {error.sqlstate} {error.diag.message_primary}")
    check_promise(not errors, f"TRUNCATE failed at the storage quota: {errors}")


run_script(main, depends_on_timing=True)
