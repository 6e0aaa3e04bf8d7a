"""One reset of the connection between two query nodes ends the PostgreSQL sessions that it carries, although both nodes keep running.

Needs root. --control resets no connection.
"""

import subprocess

import psycopg
from harness import IS_CONTROL, Violation, run_script
from node_cluster import run_program, start_nodes
from postgres_support import create_tenant, open_session, run_sql


def main() -> None:
    flags = ("--log-replicas", "1", "--storage-replicas", "1")
    with start_nodes(
        *flags, controller_count=1, log_count=1, storage_count=1, query_count=2, query_flags=("--postgres-no-cgroups",)
    ) as cluster:
        owner, forwarder = cluster.list_nodes("query")
        create_tenant(cluster, "shop", 18)
        run_sql(cluster, "shop", "main", "CREATE TABLE items (id integer)")
        with open_session(cluster, "shop", node_index=1) as session:
            session.execute("BEGIN; INSERT INTO items VALUES (1)")
            sockets = subprocess.check_output(["ss", "--tcp", "--numeric", "--processes", "dst", owner["address"]], text=True).splitlines()
            ports = [line.split()[3].rpartition(":")[2] for line in sockets if f"pid={forwarder['pid']}," in line]
            if not IS_CONTROL:
                condition = f"tcp sport {{ {', '.join(ports)} }} tcp dport {owner['port']}"
                run_program("nft", f"add rule inet faults input {condition} reject with tcp reset")
            try:
                session.execute("COMMIT")
            except psycopg.OperationalError as error:
                raise Violation(f"the forwarded transaction failed: {error!r}") from error


run_script(main)
