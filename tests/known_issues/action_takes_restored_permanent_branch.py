"""The CI action refuses a branch that was permanent before it got a TTL.

Usage, from the checkout: action_takes_restored_permanent_branch.py [restore|upgrade] [--control]
`staging` is permanent and then gets a TTL. The tenant is restored from a backup, or the cluster is upgraded from 0.1.0.
The action then runs for a Git branch named `staging`. With --control, the cluster only restarts.
"""

from backup_support import SINGLE_NODES
from harness import (
    ARGUMENTS,
    BINARY,
    FIRST_RELEASE_BINARY,
    IS_CONTROL,
    check_promise,
    create_temporary_directory,
    run_script,
    start_cluster,
)
from postgres_support import create_branch
from query_node_support import try_sqlite_query
from workflows_support import run_action

LIST_CUSTOMERS = "SELECT name FROM customers"


def main() -> None:
    [case] = ["restart"] if IS_CONTROL else ARGUMENTS or ["restore"]
    first_binary = FIRST_RELEASE_BINARY if case == "upgrade" else BINARY
    with create_temporary_directory() as directory:
        with start_cluster(*SINGLE_NODES, binary=first_binary, data_directory=directory / "cluster") as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
            create_branch(cluster, "acme", "staging")
            cluster.execute_sql("acme", "staging", "CREATE TABLE customers AS SELECT 'only in staging' AS name")
            cluster.call_api("PATCH", "/v1/tenants/acme/branches/staging", {"ttl_seconds": 90 * 86400})
            cluster.run_command("backup", "create", directory / "backups")
        with start_cluster(*SINGLE_NODES, data_directory=directory / ("replacement" if case == "restore" else "cluster")) as cluster:
            if case == "restore":
                cluster.run_command("backup", "restore", directory / "backups")
            token = cluster.call_api("POST", "/v1/tenants/acme/tokens", {"access": "tenant"})["token"]
            problems = []
            for operation in ["create", "reset", "delete"]:
                result = run_action(cluster, token, operation, "staging")
                if result.returncode:
                    print(f"{operation} was refused: {result.stdout.strip()}")
                elif operation == "create":
                    outputs = dict(line.split("=", 1) for line in (cluster.directory / "action-output").read_text().splitlines())
                    problems.append(
                        f"create issued a token that reads {try_sqlite_query(cluster, 'acme', 'staging', LIST_CUSTOMERS, token=outputs['token'])}"
                    )
                else:
                    problems.append(f"after {operation}, staging gives {try_sqlite_query(cluster, 'acme', 'staging', LIST_CUSTOMERS)!r}")
            run_action(cluster, token, "create", "feature").check_returncode()
            check_promise(not problems, "; ".join(problems))


run_script(main)
