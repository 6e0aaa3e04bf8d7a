"""After an ICU upgrade, partitioned tables miss rows and accept duplicate primary keys.

One table has range partitions on a composite type, and one has list partitions with a case-insensitive collation. Each holds a character
that Unicode 16 added. The cluster restarts from ICU 75 to ICU 78. Correct results and a refused connection that names the table are both
accepted. With --control, it restarts with ICU 75.
"""

import psycopg
from harness import IS_CONTROL, Cluster, check_promise, create_temporary_directory, run_script, start_cluster
from postgres_support import EARLIER_POSTGRES_DIRECTORY

# Each tenant's definitions, and its only key.
CASES = {
    "composite": (
        """CREATE TYPE label AS (name text COLLATE "und-x-icu", version int);
        CREATE TABLE items (key label PRIMARY KEY) PARTITION BY RANGE (key);
        CREATE TABLE items_low PARTITION OF items FOR VALUES FROM (MINVALUE) TO ('(m,0)');
        CREATE TABLE items_high PARTITION OF items FOR VALUES FROM ('(m,0)') TO (MAXVALUE)""",
        "'(\U0001fae9,1)'::label",
    ),
    "list": (
        """CREATE COLLATION case_insensitive (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE items (key text COLLATE case_insensitive PRIMARY KEY) PARTITION BY LIST (key);
        CREATE TABLE items_listed PARTITION OF items FOR VALUES IN ('\u0264');
        CREATE TABLE items_other PARTITION OF items DEFAULT""",
        "'\ua7cb'",
    ),
}


def open_session(cluster: Cluster, tenant: str) -> psycopg.Connection:
    return psycopg.connect(
        cluster.call_api("GET", f"/v1/tenants/{tenant}/branches/main")["url"], password=cluster.admin_token, autocommit=True
    )


def main() -> None:
    with create_temporary_directory() as directory:
        flags = ["--postgres-no-cgroups", "--postgres-bin-dir"]
        with start_cluster(*flags, EARLIER_POSTGRES_DIRECTORY, data_directory=directory / "cluster") as cluster:
            for tenant, (definitions, key) in CASES.items():
                cluster.call_api("POST", "/v1/tenants", {"name": tenant, "engine": "postgres"})
                with open_session(cluster, tenant) as session:
                    session.execute(f"{definitions}; INSERT INTO items VALUES ({key})")
        problems = []
        with start_cluster(
            *flags, EARLIER_POSTGRES_DIRECTORY if IS_CONTROL else "/opt/postgresql-18/bin", data_directory=directory / "cluster"
        ) as cluster:
            for tenant, (_, key) in CASES.items():
                try:
                    with open_session(cluster, tenant) as session:
                        (found_count,) = session.execute(f"SELECT count(*) FROM items WHERE key = {key}").fetchone()
                        duplicate_count = session.execute(f"INSERT INTO items VALUES ({key}) ON CONFLICT DO NOTHING").rowcount
                except psycopg.OperationalError as error:
                    if "items" in str(error):
                        continue
                    raise
                if (found_count, duplicate_count) != (1, 0):
                    problems.append(f"{tenant}: the lookup found {found_count} of 1 rows, and {duplicate_count} duplicate key was accepted")
    check_promise(not problems, "; ".join(problems))


run_script(main)
