"""An HTTP proxy that can delay requests, a minimal S3 server, and PostgreSQL helpers."""

import http.client
import json
import socketserver
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, unquote, urlsplit

from harness import Cluster

SINGLE_NODES = ("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1")
# `backup create` sends this request after it has pinned a tenant and before it reads pages.


class QuietServer(ThreadingHTTPServer):
    request_queue_size = 256

    def handle_error(self, request: Any, client_address: Any) -> None:
        pass


class QuietHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_: Any) -> None:
        pass

    def read_body(self) -> bytes:
        return self.rfile.read(int(self.headers.get("Content-Length", 0)))

    def send_reply(self, status: int, body: bytes = b"", headers: dict[str, str] | None = None) -> None:
        self.send_response(status)
        for name, value in {**(headers or {}), "Content-Length": str(len(body))}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)


@contextmanager
def serve_requests(handler: type[socketserver.BaseRequestHandler]) -> Iterator[str]:
    server = QuietServer(("127.0.0.1", 0), handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    try:
        yield f"http://127.0.0.1:{server.server_port}"
    finally:
        server.shutdown()


def start_proxy(target_url: str, before_request: Callable[[str], None]) -> Any:
    """Forwards each request unchanged, after before_request(path) has returned. Yields the proxy's URL."""

    class Handler(QuietHandler):
        def forward_request(self) -> None:
            body = self.read_body()
            before_request(self.path)
            connection = http.client.HTTPConnection(urlsplit(target_url).netloc, timeout=120)
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            self.send_reply(response.status, response.read(), {"Content-Type": response.getheader("Content-Type", "")})
            connection.close()

        do_GET = do_POST = forward_request

    return serve_requests(Handler)


def start_s3_server(before_put: Callable[[str], None] = lambda key: None) -> Any:
    """Serves PUT, GET, DELETE and ListObjectsV2 from memory. Yields the endpoint's URL."""
    objects: dict[str, tuple[bytes, float]] = {}

    class Handler(QuietHandler):
        def get_key(self) -> str:
            return unquote(urlsplit(self.path).path)[1:].partition("/")[2]

        def do_PUT(self) -> None:
            body = self.read_body()
            before_put(self.get_key())
            objects[self.get_key()] = (body, time.time())
            self.send_reply(200, headers={"ETag": '"0"'})

        def do_DELETE(self) -> None:
            objects.pop(self.get_key(), None)
            self.send_reply(204)

        def do_GET(self) -> None:
            if not self.get_key():
                prefix = parse_qs(urlsplit(self.path).query).get("prefix", [""])[0]
                entries = "".join(
                    f"<Contents><Key>{key}</Key><Size>{len(body)}</Size>"
                    f"<LastModified>{time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime(modified_at))}</LastModified></Contents>"
                    for key, (body, modified_at) in sorted(objects.items())
                    if key.startswith(prefix)
                )
                return self.send_reply(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())
            if self.get_key() not in objects:
                return self.send_reply(404)
            body, modified_at = objects[self.get_key()]
            headers = {"ETag": '"0"', "Last-Modified": formatdate(modified_at, usegmt=True)}
            if "Range" not in self.headers:
                return self.send_reply(200, body, headers)
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            self.send_reply(206, body[first : last + 1], headers | {"Content-Range": f"bytes {first}-{last}/{len(body)}"})

    return serve_requests(Handler)


def create_s3_environment(endpoint_url: str) -> dict[str, str]:
    return {"AWS_ENDPOINT_URL": endpoint_url, "AWS_ALLOW_HTTP": "true", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}


def start_command(cluster: Cluster, *arguments: str | Path, **environment: str) -> subprocess.Popen[str]:
    return subprocess.Popen(
        [cluster.binary, *arguments], env=cluster.environment | environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )


def run_json_command(cluster: Cluster, *arguments: str | Path) -> Any:
    return json.loads(cluster.run_command(*arguments, "--json").stdout)
