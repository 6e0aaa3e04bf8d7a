"""A revoked token has no effect on its tenant, and unauthenticated connections displace only each other.

A client opens more connections than the node accepts, and sends one request with a revoked token on each. The tenant has one WebSocket
with an open transaction. With --control the requests have a malformed token.
"""

import http.client
import json
import resource
import time
from urllib.parse import urlsplit

from access_support import create_tenant, create_token
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect

# A budget of 256 MiB permits 4,096 connections.
CONNECTION_COUNT = 4200


def main() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with start_cluster("--memory-budget", "256MiB") as cluster:
        token, revoked_token = create_tenant(cluster, "acme"), create_token(cluster, "acme", "read", "main")
        cluster.call_api("DELETE", f"/v1/tenants/acme/tokens/{revoked_token['id']}")
        time.sleep(6)
        with connect(f"{cluster.url.replace('http', 'ws')}/db/acme/main/", subprotocols=["hrana3"], proxy=None) as socket:

            def send_request(**request: object) -> None:
                socket.send(json.dumps({"type": "request", "request_id": 1, "request": request | {"stream_id": 1}}))
                assert json.loads(socket.recv())["type"] == "response_ok"

            socket.send(json.dumps({"type": "hello", "jwt": token}))
            socket.recv()
            send_request(type="open_stream")
            send_request(type="sequence", sql="BEGIN; CREATE TABLE orders (id)")
            connections = [http.client.HTTPConnection(urlsplit(cluster.url).netloc, timeout=30) for _ in range(CONNECTION_COUNT)]
            for connection in connections:
                connection.request(
                    "GET", "/v1/token", headers={"Authorization": f"Bearer {'malformed' if IS_CONTROL else revoked_token['token']}"}
                )
                response = connection.getresponse()
                assert response.read() and response.status == 401
            try:
                send_request(type="sequence", sql="COMMIT")
            except ConnectionClosed as error:
                check_promise(False, f"connections with a revoked token have closed the tenant's only session: {error}")


run_script(main)
