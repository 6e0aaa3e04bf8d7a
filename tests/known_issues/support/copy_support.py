"""A detached copy of a PostgreSQL branch."""

from harness import check_promise, start_cluster
from reports_support import SINGLE_NODES, create_postgres_tenant, run_sql


def check_detached_copy(setup_sql: str, refusal_text: str) -> None:
    """An error with refusal_text is the violation. Any other error is a failure of the script."""
    with start_cluster(*SINGLE_NODES, "--query-nodes", "1") as cluster:
        create_postgres_tenant(cluster, "shop", 15)
        run_sql(cluster, "shop", "main", setup_sql)
        result = cluster.run_command("branch", "create", "shop", "copy", "--detach", check=False)
        check_promise(refusal_text not in result.stderr, result.stderr.strip()[-400:].replace("\n", " "))
        assert result.returncode == 0, result.stderr
