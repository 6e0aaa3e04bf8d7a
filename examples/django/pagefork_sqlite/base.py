"""A Django database backend for the SQLite fork of `pagefork branch run`.

The tests run on that fork, and each worker of `test --parallel` on its own fork of it. Set
PAGEFORK_EXTENSION to the path of libpagefork.so, and in the settings:

    DATABASES = {"default": {"ENGINE": "pagefork_sqlite", "NAME": f"file:{url}?vfs=pagefork"}}
"""

import os
import sqlite3
import subprocess
from contextlib import closing
from typing import Any

from django.db.backends.sqlite3 import base, creation

# A worker's fork expires by itself if the test process is killed.
FORK_TTL = "6h"

with closing(sqlite3.connect(":memory:")) as loader:
    loader.enable_load_extension(True)
    loader.load_extension(os.environ["PAGEFORK_EXTENSION"])


def run_branch_command(command: str, *arguments: str) -> None:
    prefix = ["pagefork", "branch", command, "--yes", os.environ["PAGEFORK_TENANT"]]
    subprocess.run([*prefix, *arguments], check=True, stdout=subprocess.DEVNULL)


class DatabaseCreation(creation.DatabaseCreation):
    def _get_test_db_name(self) -> str:
        return str(self.connection.settings_dict["NAME"])

    def _create_test_db(self, verbosity: int, autoclobber: bool, keepdb: bool = False) -> str:
        return self._get_test_db_name()

    def get_test_db_clone_settings(self, suffix: str) -> dict[str, Any]:
        name = self._get_test_db_name().replace("/?", f"-worker-{suffix}/?")
        return {**self.connection.settings_dict, "NAME": name}

    def _clone_test_db(self, suffix: str, verbosity: int, keepdb: bool = False) -> None:
        branch = f"{os.environ['PAGEFORK_BRANCH']}-worker-{suffix}"
        run_branch_command("create", branch, "--ttl", FORK_TTL, "--if-not-exists")

    def setup_worker_connection(self, worker_id: int) -> None:
        self.connection.settings_dict.update(self.get_test_db_clone_settings(str(worker_id)))
        self.connection.close()

    def _destroy_test_db(self, test_database_name: str, verbosity: int) -> None:
        branch = test_database_name.split("/?")[0].rsplit("/", 1)[1]
        if branch != os.environ["PAGEFORK_BRANCH"]:
            run_branch_command("delete", branch)


class DatabaseWrapper(base.DatabaseWrapper):
    creation_class = DatabaseCreation
