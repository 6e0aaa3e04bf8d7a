"""Finds the running PostgreSQL instances by their postmasters."""

from contextlib import suppress
from pathlib import Path

from harness import Cluster
from query_node_support import list_descendants


def list_postmaster_pids(cluster: Cluster) -> set[int]:
    """Returns those of the first query node. Each is process 1 of its namespace."""
    pids = set()
    for pid in list_descendants(cluster.list_nodes("query")[0]["pid"]):
        with suppress(OSError):
            status = dict(line.split(":\t", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines() if ":\t" in line)
            if (
                status["NSpid"].split()[-1] == "1"
                and status["Name"] != "postgres-zygote"
                and Path(f"/proc/{pid}/root/tmp/postmaster.pid").exists()
            ):
                pids.add(pid)
    return pids
