"""Gives each test its own fork of `main`, or of the fork of an enclosing `pagefork branch run`.

Set PAGEFORK_URL, PAGEFORK_TENANT and PAGEFORK_TOKEN. A fork token is enough.
"""

import json
import os
import sqlite3
from collections.abc import Iterator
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


@pytest.fixture
def database() -> Iterator[sqlite3.Connection]:
    """Yields a connection with the interface of sqlite3's."""
    fork = json.loads(send_request("POST", "branches", {"ttl_seconds": FORK_TTL_SECONDS}))
    connection = turso_serverless.connect(fork["url"], auth_token=os.environ["PAGEFORK_TOKEN"])
    yield connection
    connection.close()
    # The name may have passed to another branch.
    precondition = f"tenant_id={fork['tenant_id']}&branch_id={fork['id']}"
    send_request("DELETE", f"branches/{quote(fork['name'], safe='')}", precondition=precondition)
