"""A PostgreSQL `branch diff --exit-code` reports no difference for further changes to objects that it claims to compare.

The control makes a similar change of each kind that the diff detects.
"""

from connectors_support import SINGLE_NODES, execute_postgres
from harness import IS_CONTROL, check_promise, run_script, start_cluster

SCHEMA = """
    CREATE EXTENSION pgcrypto; CREATE FUNCTION get_one() RETURNS integer LANGUAGE sql RETURN 1;
    CREATE SCHEMA sales; CREATE TABLE "sales.orders" (id integer); CREATE TABLE sales.orders (id integer);
    CREATE TABLE users (id integer PRIMARY KEY, name text); CREATE INDEX users_name ON users (name);
    CREATE DOMAIN amount AS integer CONSTRAINT positive CHECK (VALUE > 0)"""
# Each pair is the trigger and its control.
CHANGES = [
    ('INSERT INTO "sales.orders" VALUES (1)', "INSERT INTO users VALUES (1)"),
    ("REVOKE EXECUTE ON FUNCTION crypt FROM PUBLIC", "REVOKE EXECUTE ON FUNCTION get_one FROM PUBLIC"),
    ("ALTER TABLE users SET (toast.autovacuum_enabled = false)", "ALTER TABLE users SET (autovacuum_enabled = false)"),
    ("ALTER INDEX users_pkey SET (fillfactor = 50)", "ALTER INDEX users_name SET (fillfactor = 50)"),
    ("ALTER DOMAIN amount RENAME CONSTRAINT positive TO valid", "ALTER TABLE users RENAME CONSTRAINT users_pkey TO users_key"),
]


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.run_command("tenant", "create", "shop", "--engine", "postgres")
        execute_postgres(cluster, "shop", "main", SCHEMA)
        missed_changes = []
        for index, statements in enumerate(CHANGES):
            cluster.run_command("branch", "create", "shop", f"change{index}")
            execute_postgres(cluster, "shop", f"change{index}", statements[IS_CONTROL])
            if cluster.run_command("branch", "diff", "shop", f"change{index}", "--exit-code", check=False).returncode == 0:
                missed_changes.append(statements[IS_CONTROL])
        check_promise(not missed_changes, f"the diff exits with 0 after each of {missed_changes}")


run_script(main)
