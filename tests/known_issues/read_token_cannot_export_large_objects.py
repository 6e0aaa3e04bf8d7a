"""An export needs read access. With --control, the database has no large object."""

from backup_support import SINGLE_NODES, connect_postgres
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "shop", "engine": "postgres"})
        with connect_postgres(cluster, "shop") as connection:
            connection.execute("CREATE TABLE files AS SELECT " + ("1" if IS_CONTROL else "lo_from_bytea(0, 'content')"))
        token = cluster.call_api("POST", "/v1/tenants/shop/tokens", {"access": "read"})["token"]
        result = cluster.run_command("export", "shop", "main", "-", check=False, env=cluster.environment | {"PAGEFORK_TOKEN": token})
        check_promise(result.returncode == 0, f"the export with a read token failed: {result.stderr}")


run_script(main)
