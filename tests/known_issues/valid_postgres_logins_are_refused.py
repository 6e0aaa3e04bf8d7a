"""A role with LOGIN and a password logs in, and its settings apply as on a local server.

The default case `search_path` gives the database a path of 600 schemas. The case `prefix` names the role `pagefork_app`.
With --control the path has 400 schemas, and the role is `app`.
"""

from access_support import create_tenant, run_sql, try_sql
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        token = create_tenant(cluster, "shop", 18)
        if ARGUMENTS == ["prefix"]:
            role = "app" if IS_CONTROL else "pagefork_app"
            statement, credentials = f"CREATE ROLE {role} LOGIN PASSWORD 'secret'", (f"shop~main~~{role}", "secret")
        else:
            schemas = ", ".join(f"customer_schema_{index}" for index in range(400 if IS_CONTROL else 600))
            statement, credentials = f"ALTER DATABASE postgres SET search_path = {schemas}", ("shop~main", token)
        if (run_sql if IS_CONTROL else try_sql)(cluster, "shop~main", token, statement) is not None:
            check_promise(try_sql(cluster, *credentials, "SELECT 1") == [(1,)], f"after `{statement[:60]}`, {credentials[0]} cannot log in")


run_script(main)
