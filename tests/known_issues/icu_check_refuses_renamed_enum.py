"""An ICU upgrade that changes no constraint's result leaves a branch available.

The cluster restarts from ICU 75 to ICU 78. All data is ASCII. Arguments select branches. --control omits each branch's last statement.
"""

import psycopg
from harness import ARGUMENTS, IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster
from postgres_support import EARLIER_POSTGRES_DIRECTORY, create_branch, create_tenant, run_sql

STATEMENTS_BY_BRANCH = {
    "renamed-label": [
        "CREATE TYPE kind AS ENUM ('person', 'system')",
        """CREATE TABLE users (name text COLLATE "und-x-icu", kind kind, CHECK (kind::text = 'system' OR name IS NOT NULL))""",
        "INSERT INTO users VALUES (NULL, 'system')",
        "ALTER TYPE kind RENAME VALUE 'system' TO 'service'",
    ],
}


def main() -> None:
    errors, branches = {}, ARGUMENTS or list(STATEMENTS_BY_BRANCH)
    with create_temporary_directory() as directory:
        with start_cluster("--postgres-bin-dir", EARLIER_POSTGRES_DIRECTORY, data_directory=directory / "cluster") as cluster:
            create_tenant(cluster, "shop", 18)
            for branch in branches:
                create_branch(cluster, "shop", branch)
                run_sql(cluster, "shop", branch, *STATEMENTS_BY_BRANCH[branch][: -1 if IS_CONTROL else None])
        with start_cluster("--postgres-bin-dir", "/opt/postgresql-18/bin", data_directory=directory / "cluster") as cluster:
            for branch in branches:
                try:
                    run_sql(cluster, "shop", branch, "SELECT 1")
                except psycopg.OperationalError as error:
                    errors[branch] = str(error)
    check_promise(not errors, f"connection errors={errors}")


run_script(main)
