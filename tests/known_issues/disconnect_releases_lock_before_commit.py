"""A transaction that got the lock with BEGIN IMMEDIATE can commit.

One client disconnects shortly after it has sent COMMIT, while a second waits in BEGIN IMMEDIATE. No node fails.
In the control, the first client waits for its response.
"""

import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from commits_support import HranaStream
from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster

ROUND_COUNT = 200


def main() -> None:
    with start_cluster() as cluster, ThreadPoolExecutor() as executor:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE orders (source)")
        errors = []
        for round_index in range(ROUND_COUNT):
            first, second = HranaStream(cluster, "acme"), HranaStream(cluster, "acme")
            first.execute_sql("BEGIN IMMEDIATE")
            first.execute_sql("INSERT INTO orders VALUES ('first')")
            lock_wait = executor.submit(second.execute_sql, "BEGIN IMMEDIATE")
            time.sleep(0.02)

            connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc)
            body = json.dumps({"baton": first.baton, "requests": [{"type": "execute", "stmt": {"sql": "COMMIT"}}]})
            connection.request("POST", first.path, body.encode(), {"Authorization": f"Bearer {cluster.admin_token}"})
            if IS_CONTROL:
                connection.getresponse().read()
            else:
                time.sleep(0.0003 * (1 + round_index % 5))
            connection.close()

            try:
                lock_wait.result()
            except SqlError as error:
                # The node may see the disconnect before the request. The first transaction is then idle.
                assert error.code == "SQLITE_BUSY", error
                first.execute_sql("ROLLBACK")
                continue
            second.execute_sql("INSERT INTO orders VALUES ('second')")
            try:
                second.execute_sql("COMMIT")
            except SqlError as error:
                errors.append(error)
                if len(errors) == 10:
                    break
        check_promise(not errors, f"{len(errors)} of {round_index + 1} lock holders could not commit: {errors[:1]}")


run_script(main)
