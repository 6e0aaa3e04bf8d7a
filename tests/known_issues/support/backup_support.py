"""The options of a minimal cluster, and PostgreSQL helpers."""

from typing import Any

import psycopg
from harness import Cluster

SINGLE_NODES = ("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1")


def connect_postgres(cluster: Cluster, tenant: str, branch: str = "main") -> psycopg.Connection[Any]:
    url = cluster.call_api("GET", f"/v1/tenants/{tenant}/branches/{branch}")["url"]
    return psycopg.connect(url, password=cluster.admin_token, autocommit=True)
