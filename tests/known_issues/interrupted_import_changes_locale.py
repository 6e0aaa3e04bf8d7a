"""A PostgreSQL import that does not complete changes nothing.

Usage: interrupted_import_changes_locale.py [interrupt|kill] [--control]
The dump has an ICU locale. The import gets SIGINT or SIGKILL during a statement of 60 s, which stands for an index build.
With --control, it gets SIGINT during one of 60 statements of 1 s.
"""

import signal
import time
from contextlib import suppress

import psycopg
from backup_support import SINGLE_NODES, start_command
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster, wait_until
from postgres_support import create_tenant, run_sql

DUMP = """CREATE DATABASE shop WITH TEMPLATE = template0 ENCODING = 'UTF8' LOCALE_PROVIDER = icu LOCALE = 'C.UTF-8' ICU_LOCALE = 'en-US';
\\connect shop
""" + ("SELECT pg_sleep(1);\n" * 60 if IS_CONTROL else "SELECT pg_sleep(60);\n")
DESCRIBE_STATE = "SELECT ARRAY(SELECT unnest('{a,B}'::text[]) ORDER BY 1), ARRAY(SELECT datname::text FROM pg_database ORDER BY datname)"


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:

        def is_import_running() -> bool:
            with suppress(psycopg.OperationalError):
                return bool(
                    run_sql(cluster, "shop", "main", "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'", dbname="template1")
                )
            return False

        create_tenant(cluster, "shop", 15)
        expected_state = run_sql(cluster, "shop", "main", DESCRIBE_STATE)
        (cluster.directory / "dump.sql").write_text(DUMP)
        process = start_command(cluster, "import", "shop", "main", cluster.directory / "dump.sql")
        wait_until(lambda: process.poll() is not None or is_import_running(), 50, "the first statement of the import")
        if process.poll() is not None:
            raise RuntimeError(f"the import exited with {process.returncode}: {process.communicate()[0]}")
        process.send_signal(signal.SIGKILL if ARGUMENTS == ["kill"] and not IS_CONTROL else signal.SIGINT)
        print(process.communicate(timeout=60)[0], end="")
        time.sleep(5)
        state = run_sql(cluster, "shop", "main", DESCRIBE_STATE)
        check_promise(state == expected_state, f"the order of text and the databases changed from {expected_state} to {state}")


run_script(main)
