"""A killed `tenant create --template` leaves a tenant that serves queries without the template's data.

With --control, the command is not killed.
"""

import threading

from backup_support import SINGLE_NODES, start_command, start_proxy
from harness import IS_CONTROL, check_promise, run_script, start_cluster, wait_until
from query_node_support import try_sqlite_query

CREATE_ARGUMENTS = ("tenant", "create", "copy", "--template", "acme")


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE items AS SELECT 1 AS id")
        request_event = threading.Event()

        def hold_request_after_creation(_: str) -> None:
            if cluster.send_request("GET", "/v1/tenants/copy")[0] == 200:
                request_event.set()
                threading.Event().wait()

        with start_proxy(cluster.url, hold_request_after_creation) as proxy_url:
            creation = start_command(cluster, *CREATE_ARGUMENTS, PAGEFORK_URL=cluster.url if IS_CONTROL else proxy_url)
            wait_until(lambda: request_event.is_set() or creation.poll() is not None, 60, "the tenant's creation")
            creation.kill()
            print(creation.communicate()[0])
        rows = try_sqlite_query(cluster, "copy", "main", "SELECT name FROM sqlite_schema")
        check_promise(rows != [], "the tenant copy serves queries, and lacks its template's table")


run_script(main)
