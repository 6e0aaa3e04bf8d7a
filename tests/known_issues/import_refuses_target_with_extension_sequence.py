"""Every import into a database that has an extension's sequence is refused. With --control, the extension has none."""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import SINGLE_NODES, create_postgres_tenant, run_sql


def main() -> None:
    with start_cluster(*SINGLE_NODES, "--query-nodes", "1") as cluster:
        create_postgres_tenant(cluster, "shop", 15)
        run_sql(cluster, "shop", "main", "CREATE EXTENSION " + ("citext" if IS_CONTROL else "address_standardizer_data_us"))
        path = cluster.directory / "shop.sql"
        path.write_text("CREATE TABLE orders ();")
        result = cluster.run_command("import", "shop", "main", path, check=False)
        check_promise("cannot begin the import's transaction" not in result.stderr, result.stderr.strip())
        result.check_returncode()


run_script(main)
