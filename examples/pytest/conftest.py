"""Gives each test, or each worker of pytest-xdist, its own fork.

The parent is `main`, or the fork of an enclosing `pagefork branch run`.
Set PAGEFORK_URL, PAGEFORK_TENANT and PAGEFORK_TOKEN. A fork token is enough.
"""

import json
import os
import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from urllib.parse import quote
from urllib.request import Request, urlopen

import pytest
import turso_serverless

# The fork expires by itself if the test process is killed.
FORK_TTL_SECONDS = 3600


def send_request(
    method: str, path: str, body: dict[str, object] | None = None, precondition: str = ""
) -> bytes:
    url = f"{os.environ['PAGEFORK_URL']}/v1/tenants/{os.environ['PAGEFORK_TENANT']}/{path}"
    headers = {
        "Authorization": f"Bearer {os.environ['PAGEFORK_TOKEN']}",
        "Pagefork-If": precondition,
    }
    request = Request(url, json.dumps(body or {}).encode(), headers, method=method)
    with urlopen(request, timeout=60) as response:
        return bytes(response.read())


@contextmanager
def create_fork() -> Iterator[str]:
    """Yields the fork's URL, and then deletes the fork."""
    body: dict[str, object] = {"ttl_seconds": FORK_TTL_SECONDS, "pinned": True}
    fork = json.loads(send_request("POST", "branches", body))
    try:
        yield fork["url"]
    finally:
        # The name may have passed to another branch.
        precondition = f"tenant_id={fork['tenant_id']}&branch_id={fork['id']}"
        path = f"branches/{quote(fork['name'], safe='')}"
        send_request("DELETE", path, precondition=precondition)


@pytest.fixture(scope="session")
def worker_database_url() -> Iterator[str]:
    """Yields the URL of a SQLite or PostgreSQL fork that the tests of one worker share.

    Connect with PAGEFORK_TOKEN as the token or password.
    """
    with create_fork() as url:
        yield url


@pytest.fixture
def database() -> Iterator[sqlite3.Connection]:
    """Yields a connection to a new SQLite fork, with the interface of sqlite3's."""
    token = os.environ["PAGEFORK_TOKEN"]
    with create_fork() as url, closing(turso_serverless.connect(url, auth_token=token)) as result:
        yield result
