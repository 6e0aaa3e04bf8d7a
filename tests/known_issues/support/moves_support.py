"""Shared code of the scripts about tenant moves. The cluster is that of node_cluster.py, and needs root."""

from typing import Any

from harness import Cluster


def move_tenant(cluster: Cluster, name: str, partition_id: int, **options: Any) -> dict[str, Any]:
    return cluster.call_api("POST", f"/v1/tenants/{name}/move", {"partition_id": partition_id}, **options)


def create_tenant_in_partition(cluster: Cluster, prefix: str, partition_id: int, **settings: Any) -> dict[str, Any]:
    """Creates tenants until the controller places one in partition_id, and returns that one."""
    for index in range(100):
        tenant = cluster.call_api("POST", "/v1/tenants", {"name": f"{prefix}-{index}", **settings})
        if tenant["partition_id"] == partition_id:
            return tenant
    raise RuntimeError(f"none of 100 tenants was created in partition_id={partition_id}")
