"""Helpers for the scripts of PostgreSQL tenants."""

import time
from typing import Any
from urllib.parse import urlsplit

import psycopg
from harness import Cluster


def create_tenant(cluster: Cluster, tenant: str, major_version: int, **fields: Any) -> None:
    cluster.call_api(
        "POST", "/v1/tenants", {"name": tenant, "engine": "postgres", "postgres_version": major_version, **fields}, timeout=120
    )


def create_branch(cluster: Cluster, tenant: str, branch: str, parent: str = "main", **fields: Any) -> Any:
    return cluster.call_api("POST", f"/v1/tenants/{tenant}/branches", {"name": branch, "parent": parent, **fields})


def open_session(cluster: Cluster, tenant: str, branch: str = "main", *, node_index: int = 0, **options: Any) -> psycopg.Connection:
    """Returns a connection in autocommit mode through the query node with node_index."""
    address = urlsplit(cluster.query_urls[node_index])
    defaults = {"password": cluster.admin_token, "dbname": "postgres", "connect_timeout": 90, "autocommit": True, "prepare_threshold": None}
    return psycopg.connect(host=address.hostname, port=address.port, user=f"{tenant}~{branch}", **(defaults | options))


def run_sql(cluster: Cluster, tenant: str, branch: str, *statements: str, **options: Any) -> list[tuple]:
    """Runs statements in one new session, and returns the rows of the last one."""
    with open_session(cluster, tenant, branch, **options) as session:
        for statement in statements:
            cursor = session.execute(statement)
        return cursor.fetchall() if cursor.description else []


def retry_sql(cluster: Cluster, tenant: str, branch: str, *statements: str, timeout_seconds: float = 60, **options: Any) -> list[tuple]:
    """Like run_sql, but reconnects after a connection error until timeout_seconds have passed."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return run_sql(cluster, tenant, branch, *statements, **options)
        except psycopg.OperationalError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)
