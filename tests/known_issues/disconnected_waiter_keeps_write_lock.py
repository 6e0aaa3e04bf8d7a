"""A client that has disconnected holds no write lock after a second.

While one transaction has the lock, a second client requests it and disconnects up to 3 ms later. The first one commits,
and a third client measures its wait for the lock. In the control, the second client disconnects after 100 ms.
"""

import http.client
import json
import random
import time
from urllib.parse import urlsplit

from commits_support import HranaStream
from harness import IS_CONTROL, check_promise, run_script, start_cluster

LOAD_SECONDS = 30
MAX_STALL_COUNT = 3


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE orders (id)")
        requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in ("BEGIN IMMEDIATE", "COMMIT")] + [{"type": "close"}]
        end_time, round_count, stall_seconds = time.monotonic() + LOAD_SECONDS, 0, []
        while time.monotonic() < end_time and len(stall_seconds) < MAX_STALL_COUNT:
            round_count += 1
            holder = HranaStream(cluster, "acme")
            holder.execute_sql("BEGIN IMMEDIATE")

            connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc)
            connection.request(
                "POST", holder.path, json.dumps({"requests": requests}).encode(), {"Authorization": f"Bearer {cluster.admin_token}"}
            )
            time.sleep(0.1 if IS_CONTROL else random.uniform(0, 0.003))
            connection.close()
            time.sleep(0.02)
            holder.execute_sql("COMMIT")

            start_time = time.monotonic()
            cluster.execute_sql("acme", "main", "BEGIN IMMEDIATE", "COMMIT")
            if (wait_seconds := time.monotonic() - start_time) > 2:
                stall_seconds.append(round(wait_seconds, 1))
        print(f"round_count={round_count}")
        check_promise(
            not stall_seconds,
            f"in {len(stall_seconds)} of {round_count} rounds, a disconnected client blocked the branch for {stall_seconds} s",
        )


run_script(main)
