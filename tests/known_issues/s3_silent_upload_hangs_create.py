"""An S3 request fails after 30 s of silence.

The server reads one upload completely and never answers it, as when a load balancer drops one connection. It answers
every other request, retries included. With --control, it answers that upload too.
"""

import subprocess
import threading

from backup_support import SINGLE_NODES, create_s3_environment, start_command, start_s3_server
from harness import ARGUMENTS, IS_CONTROL, Violation, run_script, start_cluster

TIMEOUT_SECONDS = int(ARGUMENTS[0]) if ARGUMENTS else 130


def main() -> None:
    has_dropped_request = threading.Event()

    def drop_first_pack(key: str) -> None:
        if not IS_CONTROL and "/pack-" in key and not has_dropped_request.is_set():
            has_dropped_request.set()
            threading.Event().wait(TIMEOUT_SECONDS + 60)

    with start_cluster(*SINGLE_NODES) as cluster, start_s3_server(drop_first_pack) as endpoint_url:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE orders (id)")
        create = start_command(cluster, "backup", "create", "s3://bucket/backups", **create_s3_environment(endpoint_url))
        try:
            output, _ = create.communicate(timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            create.kill()
            raise Violation(f"`backup create` neither retried nor failed after {TIMEOUT_SECONDS} s of silence; expected 30 s") from None
        print(output)
        if IS_CONTROL and create.returncode:
            raise RuntimeError(output)


run_script(main)
