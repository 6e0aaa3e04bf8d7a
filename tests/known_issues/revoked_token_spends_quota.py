"""A revoked token is refused on every route, and so cannot use up its tenant's quotas and limits.

A read token is revoked, and all tokens are rotated. 6 s later its holder
- announces five SQL requests of up to 16 MiB, and sends no body;
- sends forks, each of which is refused.
Meanwhile the tenant uses its new token. With --control the holder has an expired token instead.
"""

import socket
import threading
import time
from collections import Counter
from urllib.parse import urlsplit

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster
from isolation_support import create_tenant, create_token

REQUEST_OVERHEAD_BYTES = 16 << 10


def main() -> None:
    with start_cluster("--memory-budget", "1GiB") as cluster:
        create_tenant(cluster, "acme", quota={"branch_ops_per_second": 20})
        old_token = create_token(cluster, "acme", "read", branch="main", ttl_seconds=1 if IS_CONTROL else 3600)
        cluster.call_api("DELETE", f"/v1/tenants/acme/tokens/{old_token['id']}")
        new_token = cluster.call_api("POST", "/v1/tenants/acme/tokens/rotate")["token"]
        time.sleep(6)
        assert cluster.send_request("GET", "/v1/token", token=old_token["token"])[0] == 401

        address = urlsplit(cluster.url)
        sockets = [socket.create_connection((address.hostname, address.port)) for _ in range(5)]
        for connection in sockets:
            connection.sendall(
                f"POST /db/acme/main/v3/pipeline HTTP/1.1\r\nHost: {address.netloc}\r\nAuthorization: Bearer {old_token['token']}\r\n"
                f"Content-Length: {(16 << 20) - REQUEST_OVERHEAD_BYTES}\r\n\r\n".encode()
            )
        sql_results = Counter()
        for _ in range(10):
            time.sleep(1)
            try:
                cluster.execute_sql("acme", "main", "SELECT 1", token=new_token)
                sql_results["ok"] += 1
            except SqlError as error:
                sql_results[error.code] += 1
        for connection in sockets:
            connection.close()

        deadline = time.monotonic() + 10

        def send_refused_forks() -> None:
            while time.monotonic() < deadline:
                cluster.send_request("POST", "/v1/tenants/acme/branches", {}, token=old_token["token"])
                time.sleep(0.02)

        threads = [threading.Thread(target=send_refused_forks) for _ in range(40)]
        for thread in threads:
            thread.start()
        time.sleep(2)
        fork_statuses = Counter()
        while time.monotonic() < deadline - 0.5:
            fork_statuses[cluster.send_request("POST", "/v1/tenants/acme/branches", {}, token=new_token)[0]] += 1
            time.sleep(0.5)
        for thread in threads:
            thread.join()
        description = (
            f"with the new token, SELECT 1 gave {dict(sql_results)}, and 2 forks a second on a quota of 20 gave {dict(fork_statuses)}"
        )
        print(description)
        check_promise(set(sql_results) == {"ok"} and set(fork_statuses) == {201}, description)


run_script(main, depends_on_timing=True)
