"""A PostgreSQL diff with a read token reports no difference for a changed password. With --control, it has the admin token."""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import SINGLE_NODES, create_postgres_tenant, run_sql


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        create_postgres_tenant(cluster, "shop", 15)
        run_sql(cluster, "shop", "main", "CREATE ROLE app PASSWORD 'first'")
        cluster.run_command("branch", "create", "shop", "feature")
        run_sql(cluster, "shop", "feature", "ALTER ROLE app PASSWORD 'second'")
        token = cluster.admin_token if IS_CONTROL else cluster.call_api("POST", "/v1/tenants/shop/tokens", {"access": "read"})["token"]
        environment = cluster.environment | {"PAGEFORK_TOKEN": token}
        output = cluster.run_command("branch", "diff", "shop", "feature", "--base", "main", env=environment).stdout
        check_promise("password" in output, f"the diff misses the password: {output.strip()}")


run_script(main)
