"""Helpers for the scripts of tokens, roles and quotas."""

from typing import Any
from urllib.parse import urlsplit

import psycopg
from harness import Cluster


def create_tenant(cluster: Cluster, tenant: str, postgres_version: int | None = None, **fields: Any) -> str:
    """Returns the tenant token. Without postgres_version, the engine is SQLite."""
    if postgres_version:
        fields |= {"engine": "postgres", "postgres_version": postgres_version}
    return cluster.call_api("POST", "/v1/tenants", {"name": tenant, **fields}, timeout=120)["token"]


def create_token(cluster: Cluster, tenant: str, access: str, branch: str | None = None, **options: Any) -> dict[str, Any]:
    """Returns the response, which has `id` and `token`. options are those of Cluster.send_request."""
    body = {"access": access} | ({"branch": branch} if branch else {})
    return cluster.call_api("POST", f"/v1/tenants/{tenant}/tokens", body, **options)


def open_session(cluster: Cluster, user_name: str, password: str, **options: Any) -> psycopg.Connection:
    """Returns a PostgreSQL connection in autocommit mode. user_name is TENANT~BRANCH or TENANT~BRANCH~~ROLE."""
    address = urlsplit(cluster.url)
    defaults = {"dbname": "postgres", "connect_timeout": 60, "autocommit": True, "prepare_threshold": None}
    return psycopg.connect(host=address.hostname, port=address.port, user=user_name, password=password, **(defaults | options))


def run_sql(cluster: Cluster, user_name: str, password: str, *statements: str) -> list[tuple]:
    """Runs statements in one new session, and returns the rows of the last one."""
    with open_session(cluster, user_name, password) as session:
        for statement in statements:
            cursor = session.execute(statement)
        return cursor.fetchall() if cursor.description else []


def try_sql(cluster: Cluster, user_name: str, password: str, *statements: str) -> list[tuple] | None:
    """Like run_sql, but returns None if the login or a statement fails."""
    try:
        return run_sql(cluster, user_name, password, *statements)
    except psycopg.Error as error:
        print(f"{user_name}: {error}")
        return None
