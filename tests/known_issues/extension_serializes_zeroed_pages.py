"""`serialize()` through the extension succeeds with zeros for the pages that it cannot read.

The query node is killed after a transaction's first read. With --control, it is not.
"""

import sqlite3

from backup_support import SINGLE_NODES
from clients_support import connect_extension
from harness import IS_CONTROL, check_promise, run_script, start_cluster

PAGE_BYTES = 4096


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE files AS SELECT randomblob(200000) AS body")
        connection = connect_extension(cluster, "acme")
        connection.executescript("BEGIN; SELECT * FROM sqlite_schema")
        if not IS_CONTROL:
            cluster.kill_node(cluster.list_nodes("query")[0])
        try:
            image = connection.serialize()
        except sqlite3.Error:
            return
        connection.close()
        zeroed_count = sum(not any(image[offset : offset + PAGE_BYTES]) for offset in range(0, len(image), PAGE_BYTES))
        check_promise(zeroed_count == 0, f"serialize() succeeded, and {zeroed_count} of its live pages are zeros")


run_script(main)
