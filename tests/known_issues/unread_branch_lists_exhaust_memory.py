"""One tenant gets at most half of a query node's memory.

A read token requests a list of 5,000 branches on 1,000 connections, one after the other, and reads only the headers. The query
node has a budget of 1 GiB and is killed at 2 GiB. With --control the client reads each body.
"""

import http.client
import socket
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from isolation_support import MemoryCap, create_tenant, create_token

REQUEST_COUNT = 1000


def main() -> None:
    with start_cluster("--memory-budget", "1GiB") as cluster:
        create_tenant(cluster, "noisy")
        parent = cluster.call_api("POST", "/v1/tenants/noisy/branches", {"name": "p" * 255})["name"]
        with ThreadPoolExecutor(64) as executor:
            bodies = [{"name": f"{index:05}" + "é" * 125, "parent": parent} for index in range(5000)]
            list(executor.map(lambda body: cluster.call_api("POST", "/v1/tenants/noisy/branches", body), bodies))
        token = create_token(cluster, "noisy", "read")["token"]
        memory_cap = MemoryCap(cluster.list_nodes("query")[0], 2048)
        responses = []
        try:
            for _ in range(REQUEST_COUNT):
                connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc, timeout=60)
                # Ethernet's segment size keeps the kernel from buffering megabytes per loopback connection.
                connection.sock = socket.socket()
                connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
                connection.sock.settimeout(60)
                connection.sock.connect((connection.host, connection.port))
                connection.request("GET", "/v1/tenants/noisy/branches?limit=5000", headers={"Authorization": f"Bearer {token}"})
                responses.append((connection, response := connection.getresponse()))
                if IS_CONTROL:
                    response.read()
        except OSError as error:
            print(repr(error))
        description = (
            f"after {len(responses)} sequential requests the query node reached {memory_cap.peak_mebibytes} MiB on a budget of 1024 MiB"
        )
        print(description)
        check_promise(not memory_cap.has_killed_node, description)


run_script(main, depends_on_timing=True)
