"""An upgrade gives nobody access who had none before.

Under 0.1.0, where every login needs a token, a development script sets the password of `postgres` to `postgres`. After the upgrade,
a client without a token logs in with it. With --control the script sets no password.
"""

from access_support import create_tenant, run_sql, try_sql
from harness import FIRST_RELEASE_BINARY, IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster

CREDENTIALS = ("shop~main~~postgres", "postgres")


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster(binary=FIRST_RELEASE_BINARY, data_directory=directory / "cluster") as cluster:
            token = create_tenant(cluster, "shop", 15)
            run_sql(cluster, "shop~main", token, "CREATE TABLE orders AS SELECT 1 AS id")
            if not IS_CONTROL:
                run_sql(cluster, "shop~main", token, "ALTER ROLE postgres PASSWORD 'postgres'")
            assert try_sql(cluster, *CREDENTIALS, "SELECT 1") is None and try_sql(cluster, "shop~main", "postgres", "SELECT 1") is None
        with start_cluster(data_directory=directory / "cluster") as cluster:
            assert run_sql(cluster, "shop~main", token, "TABLE orders") == [(1,)]
            rows = try_sql(cluster, *CREDENTIALS, "DELETE FROM orders RETURNING id")
            check_promise(rows is None, f"after the upgrade, a client without a token has deleted {rows}")


run_script(main)
