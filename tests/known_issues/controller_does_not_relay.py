"""A node that cannot reach a group's leader relays through another member.

With the links between the controllers and one log node cut, that node's tenants cannot be deleted. The control cuts a follower's links.
Requires root.
"""

import time

from harness import IS_CONTROL, check_promise, run_script
from network_cluster import start_network_cluster


def main() -> None:
    with start_network_cluster(query_count=1) as (network, client):
        token = client.call_api("POST", "/v1/tenants", {"name": "acme"})["token"]
        leader = network.find_log_leader(client, "acme")
        log_node = next(node for node in network.list_nodes("log") if (node is leader) != IS_CONTROL)
        controllers = network.list_nodes("controller")
        network.cut_links([(log_node, peer) for peer in controllers] + [(peer, log_node) for peer in controllers])

        start_time = time.monotonic()
        for _ in range(4):
            status, response = client.send_request("DELETE", "/v1/tenants/acme", headers={"Idempotency-Key": "delete-1"})
            if status == 204:
                return
        rows = client.execute_sql("acme", "main", "SELECT 'still served'", token=token)
        check_promise(
            False, f"DELETE failed for {time.monotonic() - start_time:.0f} s with {status}: {response}; the tenant's token got {rows}"
        )


run_script(main, depends_on_timing=True)
