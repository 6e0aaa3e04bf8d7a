"""The scan of ALTER TABLE copies the parent's table into a new fork, although it changes no row of it.

The argument is the major version: 18 (default) or 15. With --control, each statement is a plain SELECT.
"""

import time

from backup_support import SINGLE_NODES
from harness import ARGUMENTS, IS_CONTROL, Cluster, check_promise, run_script, start_cluster
from postgres_support import create_branch, create_tenant, open_session, run_sql

MAJOR_VERSION = int(ARGUMENTS[0]) if ARGUMENTS else 18
SETUP = """CREATE TABLE items (id int PRIMARY KEY, version int, payload text); CREATE TABLE totals (total bigint);
    INSERT INTO items SELECT id, 0, md5(id::text) || md5((-id)::text) || md5((id * 7)::text) FROM generate_series(1, 100000) AS id"""
STATEMENTS = [
    "COPY items TO STDOUT",
    "INSERT INTO totals SELECT sum(version) FROM items",
    "DELETE FROM items WHERE payload = 'absent'",
    "ALTER TABLE items ADD CHECK (version < 5)",
]


def wait_until_persisted(cluster: Cluster, tenant: str, branch: str = "main") -> None:
    """Persists the files, and then waits until the head has not moved for 2 s."""
    run_sql(cluster, tenant, branch, "SET pagefork.debug_persist_files = on")
    previous_rows = None
    while previous_rows != (previous_rows := run_sql(cluster, tenant, branch, "SELECT pagefork_lsn()")):
        time.sleep(2)


def main() -> None:
    failures = []
    with start_cluster(*SINGLE_NODES) as cluster:

        def get_written_bytes() -> int:
            return cluster.call_api("GET", "/v1/tenants/shop/usage")["written_bytes"]

        create_tenant(cluster, "shop", MAJOR_VERSION)
        # 2% of the rows are dead, which is below the threshold of autovacuum.
        update = "UPDATE items SET version = 1 WHERE id % 50 = 0"
        [(table_bytes,)] = run_sql(
            cluster, "shop", "main", SETUP, "VACUUM ANALYZE items", update, "CHECKPOINT", "SELECT pg_relation_size('items')"
        )
        wait_until_persisted(cluster, "shop")
        for index, statement in enumerate(["SELECT sum(version) FROM items"] if IS_CONTROL else STATEMENTS):
            create_branch(cluster, "shop", f"job{index}")
            previous_bytes = get_written_bytes()
            with open_session(cluster, "shop", f"job{index}") as session:
                if statement.startswith("COPY"):
                    with session.cursor().copy(statement) as output:
                        list(output)
                else:
                    session.execute(statement)
                session.execute("SELECT pagefork_lsn()")
            time.sleep(2)
            written_bytes = get_written_bytes() - previous_bytes
            print(f"{statement}: written_bytes={written_bytes}, table_bytes={table_bytes}")
            if written_bytes > table_bytes // 4:
                failures.append(f"{statement} wrote {written_bytes} bytes")
    check_promise(not failures, f"with table_bytes={table_bytes}: {'; '.join(failures)}")


run_script(main)
