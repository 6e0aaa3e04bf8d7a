"""An export and its import silently change a generated column whose function was replaced. --control omits the replacement."""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import SINGLE_NODES, create_postgres_tenant, run_sql

FUNCTION = "CREATE OR REPLACE FUNCTION get_tax(price integer) RETURNS integer IMMUTABLE RETURN price / {}"
TABLE = "CREATE TABLE orders (price integer, tax integer GENERATED ALWAYS AS (get_tax(price)) STORED); INSERT INTO orders VALUES (100)"


def main() -> None:
    with start_cluster(*SINGLE_NODES, "--query-nodes", "1") as cluster:
        create_postgres_tenant(cluster, "shop", 15)
        cluster.run_command("branch", "create", "shop", "copy")
        run_sql(cluster, "shop", "main", FUNCTION.format(10), TABLE, FUNCTION.format(10 if IS_CONTROL else 5))
        path = cluster.directory / "shop.dump"
        cluster.run_command("export", "shop", "main", path)
        cluster.run_command("import", "shop", "copy", path)
        rows = run_sql(cluster, "shop", "copy", "SELECT tax FROM orders")
        check_promise(rows == [(10,)], f"expected [(10,)], got {rows}")


run_script(main)
