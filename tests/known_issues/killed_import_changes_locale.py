"""A PostgreSQL import that gets SIGKILL leaves its empty target with the dump's locale. With --control, it gets SIGTERM."""

import signal
import subprocess

from harness import IS_CONTROL, check_promise, run_script, start_cluster, wait_until
from reports_support import SINGLE_NODES, create_postgres_tenant, run_sql

SCRIPT = """CREATE DATABASE shop WITH TEMPLATE = template0 ENCODING = 'UTF8' LOCALE_PROVIDER = icu LOCALE = 'C.UTF-8' ICU_LOCALE = 'en-US';
\\connect shop
SELECT pg_sleep(600);
"""
FIND_IMPORT = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        create_postgres_tenant(cluster, "shop", 15)
        path = cluster.directory / "shop.sql"
        path.write_text(SCRIPT)
        with subprocess.Popen([cluster.binary, "import", "shop", "main", path], env=cluster.environment) as process:
            wait_until(lambda: run_sql(cluster, "shop", "main", FIND_IMPORT, database="template1"), 120, "the import's statement")
            process.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
        check_promise(run_sql(cluster, "shop", "main", "SELECT 'B' < 'a'") == [(True,)], "the target sorts text by the dump's locale")


run_script(main)
