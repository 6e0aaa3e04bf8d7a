"""PostgreSQL sessions through a healthy query node work while another one's disk is stalled.

The owner of two tenants' branches has a frozen file system. One tenant runs large sorts, which spill to that disk.
The other tenant logs in through the second query node, and inserts one row. --control omits the sorts.
"""

import os
import subprocess
import time
from urllib.parse import urlsplit

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import NodeCluster, run_program, start_nodes

PSQL = "/usr/lib/postgresql/15/bin/psql"
# A node has one FUSE thread for every eight cores, and at least two.
SORT_COUNT = 0 if IS_CONTROL else max(2, len(os.sched_getaffinity(0)) // 8)
SORT_SQL = "SELECT count(*) FROM (SELECT repeat('x', 500) || n FROM generate_series(1, 200000) n ORDER BY 1) sorted"
SPILL_DELAY_SECONDS = 10
ATTEMPT_COUNT = 3
ATTEMPT_TIMEOUT_SECONDS = 15


def start_psql(cluster: NodeCluster, tenant: str, token: str, node_index: int, sql: str) -> subprocess.Popen:
    url = f"postgresql://{tenant}~main@{urlsplit(cluster.query_urls[node_index]).netloc}/postgres"
    return subprocess.Popen([PSQL, "-XqAt", url, "-c", sql], env=os.environ | {"PGPASSWORD": token}, stdout=subprocess.DEVNULL)


def main() -> None:
    with start_nodes(query_count=2, query_flags=("--postgres-no-cgroups",), disk_mib={"query": 2048}) as cluster:
        tokens = {
            name: cluster.call_api("POST", "/v1/tenants", {"name": name, "engine": "postgres"}, timeout=120)["token"]
            for name in ("quiet", "loader")
        }
        if start_psql(cluster, "quiet", tokens["quiet"], 0, "CREATE TABLE item (value int)").wait(60):
            raise RuntimeError("cannot create the table")
        volume, clients = cluster.list_nodes("query")[0]["volume"], []
        run_program("fsfreeze", "--freeze", volume)
        try:
            clients += [start_psql(cluster, "loader", tokens["loader"], 0, SORT_SQL) for _ in range(SORT_COUNT)]
            time.sleep(SPILL_DELAY_SECONDS)
            for _ in range(ATTEMPT_COUNT):
                clients.append(start_psql(cluster, "quiet", tokens["quiet"], 1, "INSERT INTO item VALUES (1)"))
                try:
                    if clients[-1].wait(ATTEMPT_TIMEOUT_SECONDS) == 0:
                        return
                except subprocess.TimeoutExpired:
                    print(f"an insert got no response within {ATTEMPT_TIMEOUT_SECONDS} s")
            problems = cluster.call_api("GET", "/v1/cluster", url=cluster.query_urls[1])["problems"]
            check_promise(
                False, f"{ATTEMPT_COUNT} successive inserts of another tenant through a healthy query node failed; problems={problems}"
            )
        finally:
            for client in clients:
                client.kill()


run_script(main)
