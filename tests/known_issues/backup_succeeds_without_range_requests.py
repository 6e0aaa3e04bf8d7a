"""A backup whose `create` succeeded can be restored from its location.

Usage: backup_succeeds_without_range_support.py [partial|whole] [--control]
The S3 server answers a range request with status 200, and with the requested bytes or the whole object. A `create` that
refuses such a server counts as fixed. With --control, the status is 206.
"""

import http.client
from urllib.parse import urlsplit

from backup_support import SINGLE_NODES, QuietHandler, create_s3_environment, serve_requests, start_s3_server
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster

FILL_TABLE = "CREATE TABLE orders AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000) SELECT randomblob(3000) AS body FROM n"


def main() -> None:
    class Proxy(QuietHandler):
        def forward_request(self) -> None:
            if ARGUMENTS == ["whole"] and not IS_CONTROL:
                del self.headers["Range"]
            connection = http.client.HTTPConnection(urlsplit(s3_url).netloc, timeout=60)
            connection.request(self.command, self.path, self.read_body(), dict(self.headers))
            response = connection.getresponse()
            headers = {name: value for name, value in response.getheaders() if name in ("ETag", "Last-Modified", "Content-Range")}
            self.send_reply(200 if response.status == 206 and not IS_CONTROL else response.status, response.read(), headers)

        do_GET = do_PUT = do_DELETE = forward_request

    with start_cluster(*SINGLE_NODES) as cluster, start_s3_server() as s3_url, serve_requests(Proxy) as proxy_url:
        cluster.environment |= create_s3_environment(proxy_url)
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", FILL_TABLE)
        create = cluster.run_command("backup", "create", "s3://bucket/backups", check=IS_CONTROL)
        if create.returncode and "range" in create.stderr.lower():
            return
        create.check_returncode()
        restore = cluster.run_command("backup", "restore", "s3://bucket/backups", "--tenant", "acme", "--as", "restored", check=False)
        check_promise(
            restore.returncode == 0, f"`create` succeeded with stderr={create.stderr!r}, but the restore fails: {restore.stderr.strip()}"
        )
        rows = cluster.execute_sql("restored", "main", "SELECT count(*) FROM orders")
        check_promise(rows == [[1000]], f"the restored table has {rows} rows, expected 1000")


run_script(main)
