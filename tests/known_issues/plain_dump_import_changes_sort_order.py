"""A plain script of `pg_dump` is imported in the target's locale, so its text sorts differently without an error.

Needs root. With --control, the dump has the custom format, which includes the locale.
"""

import subprocess

import applications_support
from applications_support import POSTGRES_BIN_DIRECTORIES, start_local_postgres
from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, run_sql

CREATE_DATABASE = "CREATE DATABASE app TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'sv'"
CREATE_TABLE = "CREATE TABLE users AS SELECT unnest(ARRAY['a', 'B', 'z', 'ä']) AS name"
QUERY = "SELECT name FROM users ORDER BY name"


def main() -> None:
    with start_local_postgres(15) as source, start_cluster(*SINGLE_NODES) as cluster:
        applications_support.run_sql(f"{source} dbname=postgres", CREATE_DATABASE)
        expected_rows = applications_support.run_sql(f"{source} dbname=app", CREATE_TABLE, QUERY)
        dump_path, dump_format = cluster.directory / "dump", "custom" if IS_CONTROL else "plain"
        subprocess.run([POSTGRES_BIN_DIRECTORIES[15] / "pg_dump", "-F", dump_format, "-f", dump_path, f"{source} dbname=app"], check=True)
        create_tenant(cluster, "shop", 15)
        result = cluster.run_command("import", "shop", "main", dump_path, check=False)
        if result.returncode and "--skip-locale" in result.stderr:
            print(f"refused: {result.stderr}")
            return
        rows = run_sql(cluster, "shop", "main", QUERY)
        check_promise(rows == expected_rows, f"the import sorts as {rows}, and its source as {expected_rows}")


run_script(main)
