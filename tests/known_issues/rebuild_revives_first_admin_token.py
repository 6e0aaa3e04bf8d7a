"""An admin token stays invalid after its rotation.

The first admin token is rotated, and the cluster is rebuilt on empty directories with the same join secret. --control restarts the
nodes on their directories.
"""

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes


def main() -> None:
    with start_nodes("--partitions", "1") as cluster:

        def get_status_code() -> int:
            return cluster.send_request("GET", "/v1/tenants")[0]

        cluster.call_api("POST", "/v1/keys", {"kind": "admin"})
        wait_until(lambda: get_status_code() == 401, 30, "the refusal of the first admin token")
        for node in cluster.nodes:
            (cluster.kill_node if IS_CONTROL else cluster.erase_node)(node)
        for node in cluster.nodes:
            cluster.start_node(node)
        wait_until(lambda: cluster.is_serving(cluster.url) and get_status_code() in (200, 401), 60, "cluster start")
        check_promise(get_status_code() != 200, "GET /v1/tenants with the rotated admin token returned 200, expected 401")


run_script(main, depends_on_timing=True)
