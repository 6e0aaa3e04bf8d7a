"""A Django database backend for a SQLite branch.

The tests run on a new fork of the configured branch, and each worker of `test --parallel` on its
own fork of that. Set PAGEFORK_EXTENSION to the path of libpagefork.so, and in the settings:

    DATABASES = {"default": {"ENGINE": "pagefork_sqlite", "NAME": f"file:{url}?vfs=pagefork"}}

Invariant: the tests use and delete only branches that this backend has created, because Django
deletes every row of a test database.
"""

import json
import os
import re
import sqlite3
import ssl
from contextlib import closing
from functools import cached_property
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.parse import parse_qsl, unquote
from urllib.request import Request, urlopen
from uuid import uuid4

from django.core.exceptions import ImproperlyConfigured
from django.db import DatabaseError
from django.db.backends.sqlite3 import base, creation

# A fork expires by itself if the test process is killed, or runs with --keepdb.
FORK_TTL_SECONDS = 6 * 60 * 60

with closing(sqlite3.connect(":memory:")) as loader:
    loader.enable_load_extension(True)
    loader.load_extension(os.environ["PAGEFORK_EXTENSION"])


class BranchUri:
    """The parts of a database's NAME."""

    def __init__(self, uri: str) -> None:
        match = re.fullmatch(r"file:(https?://[^?]+?)/db/([^/?]+)/([^?]+?)/?\?(.*)", uri)
        if not match:
            raise ImproperlyConfigured("NAME must be file:URL?vfs=pagefork, with a branch's URL")
        self.base_url, self.tenant, segment, self.query = match.groups()
        self.branch = unquote(segment).removesuffix("~").replace("~", "/")

    def replace_branch(self, branch: str) -> str:
        return f"file:{self.base_url}/db/{self.tenant}/{branch}/?{self.query}"

    def create_fork(self, name: str) -> None:
        body = {"name": name, "parent": self.branch, "ttl_seconds": FORK_TTL_SECONDS}
        self.send_request("POST", "branches", body)

    def send_request(self, method: str, path: str, body: dict[str, object]) -> None:
        parameters = dict(parse_qsl(self.query))
        token = parameters.get("token") or os.environ.get("PAGEFORK_TOKEN", "")
        if "token_file" in parameters:
            token = Path(parameters["token_file"]).read_text()
        url = f"{self.base_url}/v1/tenants/{self.tenant}/{path}"
        headers = {"Authorization": f"Bearer {token.strip()}"}
        request = Request(url, json.dumps(body).encode(), headers, method=method)
        context = ssl.create_default_context(cafile=parameters.get("ca_file"))
        try:
            urlopen(request, timeout=60, context=context).close()
        except HTTPError as error:
            raise DatabaseError(
                f"{method} {url} failed: {error.read().decode()}. The tests need a token that can "
                "create and delete forks, such as that of `pagefork branch run`"
            ) from None


class DatabaseCreation(creation.DatabaseCreation):
    @cached_property
    def test_branch(self) -> str:
        return f"django-test-{uuid4().hex}"

    def parse_uri(self) -> BranchUri:
        """Django sets NAME to the test database once `_create_test_db` has returned."""
        return BranchUri(str(self.connection.settings_dict["NAME"]))

    def test_db_signature(self) -> tuple[str]:
        return (self.connection.settings_dict["NAME"],)

    def _get_test_db_name(self) -> str:
        return self.parse_uri().replace_branch(self.test_branch)

    def _create_test_db(self, verbosity: int, autoclobber: bool, keepdb: bool = False) -> str:
        self.parse_uri().create_fork(self.test_branch)
        return self._get_test_db_name()

    def set_as_test_mirror(self, primary_settings_dict: dict[str, Any]) -> None:
        super().set_as_test_mirror(primary_settings_dict)
        # A connection that is already open would stay on the configured branch.
        self.connection.close()

    def get_test_db_clone_settings(self, suffix: str) -> dict[str, Any]:
        uri = self.parse_uri()
        name = uri.replace_branch(f"{uri.branch}-worker-{suffix}")
        return {**self.connection.settings_dict, "NAME": name}

    def _clone_test_db(self, suffix: str, verbosity: int, keepdb: bool = False) -> None:
        uri = self.parse_uri()
        uri.create_fork(f"{uri.branch}-worker-{suffix}")

    def setup_worker_connection(self, worker_id: int) -> None:
        self.connection.settings_dict.update(self.get_test_db_clone_settings(str(worker_id)))
        self.connection.close()

    def _destroy_test_db(self, test_database_name: str, verbosity: int) -> None:
        uri = BranchUri(test_database_name)
        if uri.branch.startswith(self.test_branch):
            uri.send_request("DELETE", f"branches/{uri.branch}", {})


class DatabaseWrapper(base.DatabaseWrapper):
    creation_class = DatabaseCreation
