"""A read succeeds if the query node reaches the log and a current storage replica, under one-way partitions too.

The storage nodes cannot open connections to log or query nodes, but still receive every record. Reads of main succeed, and reads of a fork
of a fork fail. The control blocks only two of the three storage nodes. Requires root.
"""

from harness import IS_CONTROL, SqlError, check_promise, run_script
from network_cluster import start_network_cluster


def main() -> None:
    with start_network_cluster() as (network, client):
        client.call_api("POST", "/v1/tenants", {"name": "acme"})
        storage_nodes = network.list_nodes("storage")[: 2 if IS_CONTROL else 3]
        peers = network.list_nodes("log", "query")
        network.cut_links([(node, peer) for node in storage_nodes for peer in peers], mode="connections")
        client.execute_sql("acme", "main", "CREATE TABLE t AS SELECT 1 AS v")
        assert client.execute_sql("acme", "main", "SELECT v FROM t", url=client.query_urls[1]) == [[1]]
        for name, parent in [("child", "main"), ("grandchild", "child")]:
            client.call_api("POST", "/v1/tenants/acme/branches", {"name": name, "parent": parent})
        try:
            rows = client.execute_sql("acme", "grandchild", "SELECT v FROM t", url=client.query_urls[2])
        except SqlError as error:
            rows = error
        check_promise(rows == [[1]], f"expected [[1]], got {rows}")


run_script(main, depends_on_timing=True)
