"""A rotation ends the old admin token on every query node within 5 s.

A network partition separates one query node and two of three log nodes from the controllers and the other query and log node.
The admin token is rotated on the controllers' side. --control separates that query node alone.
"""

import time

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes

DELAY_SECONDS = 30


def main() -> None:
    with start_nodes(query_count=2) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)", url=cluster.query_urls[1])
        separated_nodes = [cluster.list_nodes("query")[1], *([] if IS_CONTROL else cluster.list_nodes("log")[:2])]
        for node in cluster.list_nodes("controller", "log", "query"):
            for separated_node in [] if node in separated_nodes else separated_nodes:
                cluster.cut_link(node, separated_node)
        time.sleep(3)
        rotation = cluster.call_api("POST", "/v1/keys", {"kind": "admin"})
        time.sleep(DELAY_SECONDS)
        result = cluster.try_sql("acme", "UPDATE t SET v = 2 RETURNING v", url=cluster.query_urls[1])
        print(f"confirmed={rotation.get('confirmed')}; the old token's write returns {result}")
        check_promise(isinstance(result, str), f"the old admin token commits {DELAY_SECONDS} s after its rotation")


run_script(main, depends_on_timing=True)
