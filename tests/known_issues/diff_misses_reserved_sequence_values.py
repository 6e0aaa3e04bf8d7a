"""A diff with --base misses that the parent has used values which it had reserved before the fork. With --control, it uses more."""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import SINGLE_NODES, create_postgres_tenant, open_session


def main() -> None:
    with start_cluster(*SINGLE_NODES, "--query-nodes", "1") as cluster:
        create_postgres_tenant(cluster, "shop", 15)
        with open_session(cluster, "shop", "main") as session:
            session.execute("CREATE SEQUENCE numbers; SELECT nextval('numbers')")
            [(lsn,)] = session.execute("SELECT pagefork_lsn()")
            cluster.run_command("branch", "create", "shop", "feature", "--lsn", str(lsn))
            session.execute(f"SELECT nextval('numbers') FROM generate_series(1, {100 if IS_CONTROL else 5})")
            output = cluster.run_command("branch", "diff", "shop", "feature", "--base", "main").stdout
        check_promise("numbers" in output, f"the diff misses the sequence: {output.strip()}")


run_script(main)
