"""Queries, restarts and child processes of query nodes."""

from contextlib import suppress
from pathlib import Path
from typing import Any

from harness import Cluster, SqlError, wait_until


def try_sqlite_query(cluster: Cluster, tenant: str, branch: str, *statements: str, **options: Any) -> list[list[Any]] | str:
    """Returns the last statement's rows, or the text of the error."""
    try:
        return cluster.execute_sql(tenant, branch, *statements, **options)
    except (SqlError, OSError) as error:
        return str(error)


def is_query_node_ready(cluster: Cluster, url: str) -> bool:
    with suppress(OSError):
        return cluster.send_request("GET", "/v1/tenants", url=url)[0] == 200
    return False


def restart_query_node(cluster: Cluster, node_index: int = 0) -> None:
    node = cluster.list_nodes("query")[node_index]
    cluster.kill_node(node)
    cluster.start_node(node)
    wait_until(lambda: is_query_node_ready(cluster, cluster.query_urls[node_index]), 60, f"the restart of query node {node['id']}")


def list_descendants(pid: int) -> list[int]:
    child_pids = []
    with suppress(OSError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            with suppress(OSError):
                child_pids += map(int, path.read_text().split())
    return child_pids + [descendant for child_pid in child_pids for descendant in list_descendants(child_pid)]
