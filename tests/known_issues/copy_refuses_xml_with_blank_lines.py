"""A detached copy is refused if an `xml` value has blank lines after its declaration. With --control, it has none."""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import SINGLE_NODES, create_postgres_tenant, run_sql


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        create_postgres_tenant(cluster, "shop", 15)
        separator = "" if IS_CONTROL else "\n\n\n"
        run_sql(cluster, "shop", "main", f"""CREATE TABLE documents AS SELECT '<?xml version="1.0"?>{separator}<a/>'::xml""")
        result = cluster.run_command("branch", "create", "shop", "copy", "--detach", check=False)
        check_promise("other rows" not in result.stderr, result.stderr.strip()[-300:].replace("\n", " "))
        result.check_returncode()


run_script(main)
