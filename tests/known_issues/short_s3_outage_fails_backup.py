"""`backup create` fails within seconds if S3 answers with 503, although its retry timeout is 60 s.

With --control, the outage lasts 0.3 s.
"""

import http.client
import time
from urllib.parse import urlsplit

from backup_support import SINGLE_NODES, QuietHandler, create_s3_environment, serve_requests, start_s3_server
from harness import IS_CONTROL, check_promise, run_script, start_cluster

OUTAGE_SECONDS = 0.3 if IS_CONTROL else 10
TENANT_COUNT = 16


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster, start_s3_server() as s3_url:
        outage_start_times: list[float] = []

        class OutageProxy(QuietHandler):
            """Answers every request with 503 for OUTAGE_SECONDS from the first upload of a pack."""

            def forward_request(self) -> None:
                body = self.read_body()
                if "/pack-" in self.path and not outage_start_times:
                    outage_start_times.append(time.monotonic())
                if outage_start_times and time.monotonic() < outage_start_times[0] + OUTAGE_SECONDS:
                    return self.send_reply(503, b"<Error><Code>SlowDown</Code></Error>")
                connection = http.client.HTTPConnection(urlsplit(s3_url).netloc, timeout=60)
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                headers = {name: value for name, value in response.getheaders() if name in ("ETag", "Last-Modified", "Content-Range")}
                self.send_reply(response.status, response.read(), headers)
                connection.close()

            do_GET = do_PUT = do_DELETE = forward_request

        for index in range(TENANT_COUNT):
            cluster.call_api("POST", "/v1/tenants", {"name": f"tenant-{index}"})
            cluster.execute_sql(f"tenant-{index}", "main", "CREATE TABLE orders (id)")
        with serve_requests(OutageProxy) as proxy_url:
            result = cluster.run_command(
                "backup", "create", "s3://bucket/backups", env=cluster.environment | create_s3_environment(proxy_url), check=False
            )
            elapsed_seconds = time.monotonic() - outage_start_times[0]
        check_promise(
            result.returncode == 0,
            f"create exited with {result.returncode} after {elapsed_seconds:.1f} s of the outage: {result.stderr[-230:]}",
        )


run_script(main)
