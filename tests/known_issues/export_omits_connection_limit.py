"""An export and an import keep the CONNECTION LIMIT and the owner of a PostgreSQL database.

With --control, both have their defaults.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_branch, create_tenant, run_sql

SELECT_PROPERTIES = "SELECT datconnlimit, datdba::regrole::text FROM pg_database WHERE datname = 'postgres'"
CHANGE_PROPERTIES = """ALTER DATABASE postgres CONNECTION LIMIT 50;
    CREATE ROLE app ROLE postgres; ALTER DATABASE postgres OWNER TO app"""


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "acme", 18)
        create_branch(cluster, "acme", "copy")
        if not IS_CONTROL:
            run_sql(cluster, "acme", "main", CHANGE_PROPERTIES)
        path = cluster.directory / "acme.dump"
        cluster.run_command("export", "acme", "main", path)
        cluster.run_command("import", "acme", "copy", path)
        expected, actual = (run_sql(cluster, "acme", branch, SELECT_PROPERTIES) for branch in ["main", "copy"])
        check_promise(actual == expected, f"the import succeeded with {actual=}, {expected=}")


run_script(main)
