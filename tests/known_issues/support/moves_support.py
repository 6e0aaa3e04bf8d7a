"""Shared code of the scripts about tenant moves. The cluster is that of node_cluster.py, and needs root."""

from typing import Any

from harness import Cluster, Node, wait_until
from node_cluster import NodeCluster


def move_tenant(cluster: Cluster, name: str, partition_id: int, **options: Any) -> dict[str, Any]:
    return cluster.call_api("POST", f"/v1/tenants/{name}/move", {"partition_id": partition_id}, **options)


def create_tenant_in_partition(cluster: Cluster, prefix: str, partition_id: int, **settings: Any) -> dict[str, Any]:
    """Creates tenants until the controller places one in partition_id, and returns that one."""
    for index in range(100):
        tenant = cluster.call_api("POST", "/v1/tenants", {"name": f"{prefix}-{index}", **settings})
        if tenant["partition_id"] == partition_id:
            return tenant
    raise RuntimeError(f"none of 100 tenants was created in partition_id={partition_id}")


def wait_for_disjoint_partitions(cluster: NodeCluster) -> list[list[Node]]:
    """Waits until no two partitions share a log node. Returns the nodes of each partition, in the order of the partition IDs."""

    def list_node_groups() -> list[list[Node]]:
        status = cluster.get_status()
        nodes = {entry["id"]: node for entry in status["nodes"] for node in cluster.nodes if node["address"] == entry["address"]}
        return [[nodes[node_id] for node_id in partition["replicas"]] for partition in status["partitions"]]

    def are_groups_disjoint() -> bool:
        node_ids = [node["id"] for nodes in list_node_groups() for node in nodes]
        return len(node_ids) == len(set(node_ids))

    wait_until(are_groups_disjoint, 60, "the balancing of the partitions")
    cluster.wait_until_balanced()
    return list_node_groups()
