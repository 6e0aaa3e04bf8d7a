"""Finds the running PostgreSQL instances by their checkpointer processes."""

from contextlib import suppress
from pathlib import Path

from harness import Cluster
from query_node_support import list_descendants


def list_checkpointer_pids(cluster: Cluster) -> set[int]:
    """Returns those of the first query node."""
    pids = set()
    for pid in list_descendants(cluster.list_nodes("query")[0]["pid"]):
        with suppress(OSError):
            if b"checkpointer" in Path(f"/proc/{pid}/cmdline").read_bytes():
                pids.add(pid)
    return pids
