"""The history lists a temporary type, and misses permanent changes by table commands that affect a temporary table.

--control runs only each case's counterpart with a plain temporary or permanent table.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, open_session

SETUP_SQL = """CREATE TABLE item AS SELECT 1 AS id; CREATE TEMP TABLE staging (id int);
CREATE FUNCTION get_id(staging) RETURNS int LANGUAGE sql AS 'SELECT $1.id';
CREATE FUNCTION check_id(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN CREATE TEMP TABLE IF NOT EXISTS cache (); RETURN true; END'"""
# The statement, its counterpart for --control, and the expected number of new entries.
CASES = [
    ("CREATE TYPE pg_temp.pair AS (id int)", "CREATE TEMP TABLE pair (id int)", 0),
    ("DROP TABLE staging CASCADE", "DROP FUNCTION get_id", 1),
    ("ALTER TABLE item ADD CHECK (check_id(id))", "ALTER TABLE item ADD CHECK (id > 0)", 1),
]


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "shop", 18)

        def count_schema_changes() -> int:
            return str(cluster.call_api("GET", "/v1/tenants/shop/branches/main/history")).count("'schema_change'")

        failures = []
        with open_session(cluster, "shop") as session:
            session.execute(SETUP_SQL)
            for statement, control_statement, expected_count in CASES:
                previous_count = count_schema_changes()
                session.execute(control_statement if IS_CONTROL else statement)
                if (entry_count := count_schema_changes() - previous_count) != expected_count:
                    failures.append(f"{statement}: entry_count={entry_count}, expected {expected_count}")
        check_promise(not failures, "; ".join(failures))


run_script(main)
