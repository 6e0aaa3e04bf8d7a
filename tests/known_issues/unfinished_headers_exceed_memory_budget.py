"""Unfinished HTTP headers, which need no token, take a query node whose page cache is full over its memory budget.

With --control, no client sends such headers.
"""

import re
import resource
import socket
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster

BUDGET_MIB = 256
# The node admits one connection for each 64 KiB of its budget.
HEADER_COUNT = 4000
ROWS = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 15000) SELECT randomblob(4000) AS body FROM n"


def read_anonymous_mib(pid: int) -> int:
    return int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) >> 10


def main() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with start_cluster(*SINGLE_NODES, "--memory-budget", f"{BUDGET_MIB}MiB") as cluster, ExitStack() as connections:
        [node], address = cluster.list_nodes("query"), urlsplit(cluster.url)
        for tenant in ["acme", "beta"]:
            cluster.call_api("POST", "/v1/tenants", {"name": tenant})
            cluster.execute_sql(tenant, "main", f"CREATE TABLE files AS {ROWS}")
            cluster.execute_sql(tenant, "main", "SELECT sum(length(hex(body))) FROM files")
        initial_mib = read_anonymous_mib(node["pid"])
        for _ in range(0 if IS_CONTROL else HEADER_COUNT):
            connection = connections.enter_context(socket.create_connection((address.hostname, address.port), timeout=60))
            connection.sendall(b"GET /healthz HTTP/1.1\r\nCookie: " + b"a" * 8000)
        cluster.call_api("GET", "/v1/tenants")
        used_mib = read_anonymous_mib(node["pid"])
        cluster.kill_node(node)
        check_promise(used_mib <= BUDGET_MIB, f"the node grew from {initial_mib} to {used_mib} MiB, with a budget of {BUDGET_MIB} MiB")


run_script(main, depends_on_timing=True)
