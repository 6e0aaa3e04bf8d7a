"""A forced recovery loses more token rotations than the next one skips. That rotation then returns a token that was revoked.

Needs root. With --control, the recovery loses only 100 rotations.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes

# The first rotation after a recovery skips at most 8,191 generations.
ROTATION_COUNT = 100 if IS_CONTROL else 8200


def main() -> None:
    with start_nodes("--partitions", "1", "--storage-replicas", "1", controller_count=1, storage_count=1) as cluster:
        tenant = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        leader = cluster.wait_for_preferred_leader(tenant["partition_id"])
        survivor, other_node = (node for node in cluster.list_nodes("log") if node is not leader)
        # Without other_node, a commit proves that the survivor has the tenant.
        cluster.kill_node(other_node)
        cluster.execute_sql("acme", "main", "CREATE TABLE items AS SELECT 1 AS id")
        cluster.start_node(other_node)
        cluster.run_command("cluster", "status", "--wait", "--safe-to-stop", survivor["address"])
        cluster.kill_node(survivor)

        def rotate_token() -> str:
            return cluster.call_api("POST", "/v1/tenants/acme/tokens/rotate")["token"]

        with ThreadPoolExecutor(16) as executor:
            revoked_tokens = set(executor.map(lambda _: rotate_token(), range(ROTATION_COUNT)))
        rotate_token()
        for node in [leader, other_node]:
            cluster.erase_node(node)
        for node in cluster.list_nodes("log"):
            cluster.start_node(node, "--force-recovery")
        wait_until(lambda: cluster.try_sql("acme", "INSERT INTO items VALUES (2)") == [], 90, "the recovery")
        check_promise(rotate_token() not in revoked_tokens, "a rotation returned a token that was revoked before the recovery")


run_script(main)
