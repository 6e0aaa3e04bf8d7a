"""A SQLite database that would be larger than max_storage_bytes before compression is refused.

On a quota of 10 MiB, a DELETE's trigger inserts 400 MB of zeros. With --control an UPDATE's trigger does.
"""

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster
from isolation_support import create_tenant

QUOTA_BYTES = 10 << 20
RESERVE_BYTES = 2 * QUOTA_BYTES + (64 << 20)


def main() -> None:
    with start_cluster() as cluster:
        token = create_tenant(cluster, "acme", quota={"max_storage_bytes": QUOTA_BYTES})
        cluster.execute_sql(
            "acme",
            "main",
            "CREATE TABLE a AS SELECT value AS v FROM json_each('[1, 2, 3, 4, 5, 6, 7, 8, 9, 10]')",
            "CREATE TABLE b (v)",
            f"CREATE TRIGGER t AFTER {'UPDATE' if IS_CONTROL else 'DELETE'} ON a BEGIN INSERT INTO b VALUES (zeroblob(40000000)); END",
            token=token,
        )
        try:
            cluster.execute_sql("acme", "main", "UPDATE a SET v = 0" if IS_CONTROL else "DELETE FROM a", token=token)
        except SqlError as error:
            print(error)
        logical_bytes = cluster.call_api("GET", "/v1/tenants/acme/branches/main")["logical_bytes"]
        check_promise(
            logical_bytes <= QUOTA_BYTES + RESERVE_BYTES,
            f"the database has logical_bytes={logical_bytes} on max_storage_bytes={QUOTA_BYTES}",
        )


run_script(main)
