"""A PostgreSQL `branch create --detach` succeeds without the rows of an unlogged table. With --control, the table is logged."""

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, run_sql


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        create_tenant(cluster, "shop", 18)
        run_sql(cluster, "shop", "main", f"CREATE {'' if IS_CONTROL else 'UNLOGGED'} TABLE carts AS SELECT 1 AS id")
        result = cluster.run_command("branch", "create", "shop", "copy", "--detach", check=False)
        if result.returncode and "unlogged" in result.stderr:
            print(f"refused: {result.stderr}")
            return
        rows = run_sql(cluster, "shop", "copy", "TABLE carts")
        check_promise(rows == [(1,)], f"the copy has rows={rows}, and its source has one row")


run_script(main)
