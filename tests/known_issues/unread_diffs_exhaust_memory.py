"""GET B/diff refuses a schema above 1/128 of the memory budget, and no client exhausts a node's memory.

The default case `diff` requests the diff of a SQLite fork with 20 MB of view definitions. The case `sessions` lists 4,000 WebSocket streams.
Each repeats its request without reading the responses. With --control the client reads them.
"""

import json
from contextlib import ExitStack

from access_support import create_tenant, measure_query_node_mebibytes, open_unread_response
from harness import ARGUMENTS, IS_CONTROL, Cluster, check_promise, run_script, start_cluster
from websockets.sync.client import connect

BUDGET_MEBIBYTES = 1024
STREAMS_PER_SOCKET = 100


def open_streams(cluster: Cluster, token: str, stack: ExitStack) -> None:
    for _ in range(4000 // STREAMS_PER_SOCKET):
        socket = stack.enter_context(connect(f"{cluster.url.replace('http', 'ws')}/db/acme/main/", subprotocols=["hrana3"], proxy=None))
        socket.send(json.dumps({"type": "hello", "jwt": token}))
        for stream_id in range(STREAMS_PER_SOCKET):
            for index, request in enumerate([{"type": "open_stream"}, {"type": "execute", "stmt": {"sql": "SELECT 1 -- " + "\x01" * 500}}]):
                socket.send(
                    json.dumps({"type": "request", "request_id": 2 * stream_id + index, "request": request | {"stream_id": stream_id}})
                )
        for _ in range(2 * STREAMS_PER_SOCKET + 1):
            socket.recv()


def main() -> None:
    with start_cluster("--memory-budget", f"{BUDGET_MEBIBYTES}MiB") as cluster, ExitStack() as stack:
        token = create_tenant(cluster, "acme")
        if ARGUMENTS == ["sessions"]:
            open_streams(cluster, token, stack)
            path, request_count = "/v1/tenants/acme/sessions", 120
        else:
            cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "job"})
            for index in range(20):
                cluster.execute_sql("acme", "job", f"CREATE VIEW view_{index} AS SELECT /* {'x' * 1_000_000} */ 1")
            path, request_count = "/v1/tenants/acme/branches/job/diff", 70
        responses = []
        for _ in range(request_count):
            responses.append(open_unread_response(cluster, "GET", path, None, {"Authorization": f"Bearer {token}"}))
            if responses[-1].status != 200:
                print(f"refused: {responses[-1].read()[:300]!r}")
                break
            if IS_CONTROL:
                responses[-1].read()
        used_mebibytes = measure_query_node_mebibytes(cluster)
        print(f"used_mebibytes={used_mebibytes}")
        check_promise(
            used_mebibytes < BUDGET_MEBIBYTES,
            f"with {len(responses)} unread responses, a query node with a budget of {BUDGET_MEBIBYTES} MiB uses {used_mebibytes} MiB",
        )


run_script(main)
