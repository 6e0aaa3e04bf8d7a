"""An import never writes to the source or to adjacent files.

An application in WAL mode opens a connection for each request. Another user imports its database repeatedly. No import
may leave a `-wal` file, which the application could not write. With --control, the application keeps one connection.

Needs root, to run the two as different users.
"""

import multiprocessing
import os
import shutil
import sqlite3
import subprocess
import time
from contextlib import closing
from pathlib import Path
from typing import Any

from backup_support import SINGLE_NODES
from harness import BINARY, IS_CONTROL, Violation, run_script, start_cluster, wait_until

APPLICATION_USER_ID, OPERATOR_USER_ID = 61001, 61002
DURATION_SECONDS = 30 if IS_CONTROL else 100


def run_application(path: Path, commit_count: Any, last_error: Any) -> None:
    os.setuid(APPLICATION_USER_ID)
    os.umask(0o022)
    first_connection = sqlite3.connect(path)
    first_connection.executescript("PRAGMA journal_mode = wal; CREATE TABLE counter AS SELECT 0 AS value")
    if not IS_CONTROL:
        first_connection.close()
    deadline = time.monotonic() + DURATION_SECONDS + 30
    while time.monotonic() < deadline:
        try:
            with closing(sqlite3.connect(path)) as connection:
                connection.executescript("PRAGMA synchronous = off; UPDATE counter SET value = value + 1")
            commit_count.value += 1
        except sqlite3.Error as error:
            last_error.value = str(error).encode()
        time.sleep(0.002)


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        path = cluster.directory / "application" / "app.db"
        path.parent.mkdir()
        path.parent.chmod(0o777)
        binary = shutil.copy(BINARY, cluster.directory)
        commit_count, last_error = multiprocessing.RawValue("q"), multiprocessing.RawArray("c", 200)
        multiprocessing.Process(target=run_application, args=(path, commit_count, last_error), daemon=True).start()
        wait_until(lambda: commit_count.value, 10, "the application's first commit")
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        deadline, import_count = time.monotonic() + DURATION_SECONDS, 0
        while time.monotonic() < deadline:
            import_count += 1
            branch = cluster.call_api("POST", "/v1/tenants/acme/branches", {})["name"]
            environment = cluster.environment | {"TMPDIR": str(path.parent)}
            subprocess.run(
                [binary, "import", "acme", branch, path], user=OPERATOR_USER_ID, env=environment, capture_output=True, timeout=60
            )
            try:
                owner_id = path.with_name("app.db-wal").stat().st_uid
            except FileNotFoundError:
                continue
            if owner_id == OPERATOR_USER_ID:
                earlier_count = commit_count.value
                time.sleep(3)
                raise Violation(
                    f"import {import_count} created app.db-wal. In the next 3 s the application made "
                    f"{commit_count.value - earlier_count} commits; its last error: {last_error.value.decode()!r}"
                )


run_script(main, depends_on_timing=True)
