"""A Django database backend for a PostgreSQL branch.

The tests run on a new fork of the configured branch, and each worker of `test --parallel` or of
pytest-xdist on its own fork. It needs PAGEFORK_URL and PAGEFORK_TOKEN, which `pagefork branch run`
sets, and the stock backend's settings with "ENGINE": "pagefork_postgresql".

Invariant: the tests use and delete only branches that this backend has created, because Django
deletes every row of a test database.
"""

import json
import os
import ssl
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen
from uuid import uuid4

from django.core.exceptions import ImproperlyConfigured
from django.db import DatabaseError
from django.db.backends.postgresql import base, creation

# A fork expires by itself if the test process is killed, or runs with --keepdb.
FORK_TTL_SECONDS = 6 * 60 * 60
ADDRESS_SETTINGS = ("HOST", "PORT", "USER", "NAME")


def send_request(tenant: str, method: str, path: str, body: dict[str, object]) -> None:
    try:
        base_url, token = os.environ["PAGEFORK_URL"], os.environ["PAGEFORK_TOKEN"]
    except KeyError as error:
        raise ImproperlyConfigured(f"the tests need the environment variable {error}") from None
    url = f"{base_url.rstrip('/')}/v1/tenants/{tenant}/{path}"
    headers = {"Authorization": f"Bearer {token.strip()}"}
    request = Request(url, json.dumps(body).encode(), headers, method=method)
    context = ssl.create_default_context(cafile=os.environ.get("PAGEFORK_CA_FILE"))
    try:
        urlopen(request, timeout=60, context=context).close()
    except HTTPError as error:
        raise DatabaseError(
            f"{method} {url} failed: {error.read().decode()}. The tests need a token that can "
            "create and delete forks, such as that of `pagefork branch run`"
        ) from None


class DatabaseCreation(creation.DatabaseCreation):
    """USER selects the branch. It is TENANT~BRANCH or TENANT~BRANCH~~ROLE."""

    # The value of USER before the connection moved to a test fork.
    configured_user: str | None = None

    def parse_user(self) -> tuple[str, str]:
        """Returns the names of the tenant and the branch."""
        address = self.connection.settings_dict["USER"].partition("~~")[0]
        tenant, _, branch = address.partition("~")
        if not branch:
            raise ImproperlyConfigured("USER must be the user name in a branch's URL")
        return tenant, branch.replace("~", "/")

    def create_branch_settings(self, branch: str) -> dict[str, Any]:
        settings = self.connection.settings_dict
        _, separator, role = settings["USER"].partition("~~")
        return {**settings, "USER": f"{self.parse_user()[0]}~{branch}{separator}{role}"}

    def create_fork(self, name: str) -> None:
        tenant, parent = self.parse_user()
        body = {"name": name, "parent": parent, "ttl_seconds": FORK_TTL_SECONDS, "pinned": True}
        send_request(tenant, "POST", "branches", body)

    def format_worker_branch(self, suffix: str) -> str:
        return f"{self.parse_user()[1]}-worker-{suffix}"

    def reconnect(self, settings: dict[str, Any]) -> None:
        """An open or pooled connection would stay on the former branch."""
        self.connection.close()
        self.connection.close_pool()
        self.connection.settings_dict.update({name: settings[name] for name in ADDRESS_SETTINGS})

    def test_db_signature(self) -> tuple[object, ...]:
        settings = self.connection.settings_dict
        return (*(settings[name] for name in ADDRESS_SETTINGS), settings["TEST"]["NAME"])

    def _get_test_db_name(self) -> str:
        return str(self.connection.settings_dict["NAME"])

    def _create_test_db(self, verbosity: int, autoclobber: bool, keepdb: bool = False) -> str:
        name = f"django-test-{uuid4().hex}"
        self.create_fork(name)
        self.configured_user = self.connection.settings_dict["USER"]
        self.reconnect(self.create_branch_settings(name))
        return self._get_test_db_name()

    def set_as_test_mirror(self, primary_settings_dict: dict[str, Any]) -> None:
        self.reconnect(primary_settings_dict)

    def get_test_db_clone_settings(self, suffix: str) -> dict[str, Any]:
        return self.create_branch_settings(self.format_worker_branch(suffix))

    def _clone_test_db(self, suffix: str, verbosity: int, keepdb: bool = False) -> None:
        # The worker processes must not inherit the connection.
        self.reconnect(self.connection.settings_dict)
        self.create_fork(self.format_worker_branch(suffix))

    def setup_worker_connection(self, worker_id: int) -> None:
        self.reconnect(self.get_test_db_clone_settings(str(worker_id)))

    def destroy_test_db(
        self,
        old_database_name: str | None = None,
        verbosity: int = 1,
        keepdb: bool = False,
        suffix: str | None = None,
    ) -> None:
        if self.configured_user is None:
            return
        tenant, branch = self.parse_user()
        if suffix is None:
            self.reconnect({**self.connection.settings_dict, "USER": self.configured_user})
            self.configured_user = None
        else:
            branch = self.format_worker_branch(suffix)
        if not keepdb:
            send_request(tenant, "DELETE", f"branches/{branch}", {})


class DatabaseWrapper(base.DatabaseWrapper):
    creation_class = DatabaseCreation
