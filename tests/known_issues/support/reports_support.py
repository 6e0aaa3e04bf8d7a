"""Helpers for the scripts that follow the scenarios of other systems' bug reports."""

import psycopg
from harness import Cluster

SINGLE_NODES = ("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1")


def create_postgres_tenant(cluster: Cluster, tenant: str, major_version: int) -> None:
    cluster.call_api("POST", "/v1/tenants", {"name": tenant, "engine": "postgres", "postgres_version": major_version}, timeout=120)


def get_branch_url(cluster: Cluster, tenant: str, branch: str) -> str:
    return cluster.call_api("GET", f"/v1/tenants/{tenant}/branches/{branch}")["url"]


def open_session(cluster: Cluster, tenant: str, branch: str, database: str = "postgres", token: str = "") -> psycopg.Connection:
    return psycopg.connect(get_branch_url(cluster, tenant, branch), dbname=database, password=token or cluster.admin_token, autocommit=True)


def run_sql(cluster: Cluster, tenant: str, branch: str, *statements: str, database: str = "postgres") -> list[tuple]:
    """Runs statements in one new session, and returns the rows of the last one."""
    with open_session(cluster, tenant, branch, database) as session:
        for statement in statements:
            cursor = session.execute(statement)
        return cursor.fetchall() if cursor.description else []
