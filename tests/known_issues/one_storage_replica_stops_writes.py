"""Requests succeed while a log majority and one current storage replica are reachable.

Two of three storage nodes are down, and one client commits 150 rows of 1 MB on a memory budget of 256 MiB. --control stops only one node.
"""

from harness import IS_CONTROL, SqlError, Violation, run_script, start_cluster

ROW_COUNT = 150


def main() -> None:
    with start_cluster("--memory-budget", "256MiB") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)")
        for node in cluster.list_nodes("storage")[: 1 if IS_CONTROL else 2]:
            cluster.kill_node(node)
        for row_index in range(ROW_COUNT):
            try:
                cluster.execute_sql("acme", "main", "INSERT INTO t VALUES (randomblob(1000000))")
            except SqlError as error:
                raise Violation(f"commit {row_index + 1} of {ROW_COUNT} failed: {error}") from error


run_script(main, depends_on_timing=True)
