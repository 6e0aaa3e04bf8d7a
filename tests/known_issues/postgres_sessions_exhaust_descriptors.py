"""A tenant's connection flood costs only that tenant.

The nodes may open 2,048 files. One tenant's pools keep trying to open 900 PostgreSQL sessions on ten branches, which is within every documented limit.
The control's pools open 400.
"""

import resource
import threading
import time
from urllib.parse import urlsplit

import psycopg
from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster, wait_until
from stress_support import count_descriptors, create_tenants

FILE_LIMIT = 2048
BRANCH_COUNT = 10
SESSION_COUNT = 400 if IS_CONTROL else 900


def main() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT))
    with start_cluster() as cluster:
        [quiet_tenant] = create_tenants(cluster, 1)
        cluster.call_api("POST", "/v1/tenants", {"name": "busy", "engine": "postgres"})
        for index in range(BRANCH_COUNT):
            cluster.call_api("POST", "/v1/tenants/busy/branches", {"name": f"job-{index}", "parent": "main"})
        connections, login_errors, stop_event = [], [], threading.Event()

        def fill_pools() -> None:
            while len(connections) < SESSION_COUNT and not stop_event.is_set():
                user = f"busy~job-{len(connections) % BRANCH_COUNT}"
                try:
                    connections.append(
                        psycopg.connect(
                            host="127.0.0.1",
                            port=urlsplit(cluster.url).port,
                            user=user,
                            password=cluster.admin_token,
                            dbname="postgres",
                            connect_timeout=10,
                        )
                    )
                except psycopg.OperationalError as error:
                    login_errors.append(str(error))
                    time.sleep(0.1)

        for _ in range(4):
            threading.Thread(target=fill_pools, daemon=True).start()
        wait_until(lambda: login_errors or len(connections) >= SESSION_COUNT, 90, "the filling of the pools")
        time.sleep(12)
        print(
            f"{len(connections)} sessions use {count_descriptors(cluster.list_nodes('query')[0]['pid'])} descriptors; first login error: {login_errors[:1]}"
        )

        errors = []

        def run_quiet_client() -> None:
            try:
                # A transaction of over 2 MiB needs a temporary file.
                cluster.execute_sql(
                    quiet_tenant, "main", "PRAGMA busy_timeout = 10000", "INSERT INTO t(b) VALUES (zeroblob(5000000))", timeout=10
                )
            except (OSError, SqlError) as error:
                errors.append(repr(error))

        clients = [threading.Thread(target=run_quiet_client) for _ in range(8)]
        for client in clients:
            client.start()
        for client in clients:
            client.join()
        stop_event.set()
        for connection in connections:
            connection.close()
        check_promise(not errors, f"{len(errors)} of {len(clients)} requests of another tenant failed: {errors[:1]}")


run_script(main)
