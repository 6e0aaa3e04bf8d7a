"""A PostgreSQL tenant that has used its share of nearly full storage disks cannot DELETE a row.

It inserts 20 MB at a time until one insert is refused. With --control it stops before the refusal.
"""

import subprocess
import time
from contextlib import ExitStack
from urllib.parse import urlsplit

from harness import IS_CONTROL, Cluster, check_promise, create_temporary_directory, run_script, start_cluster
from storage_support import move_to_small_disk

TIMEOUT_SECONDS = 30
INSERT = (
    "INSERT INTO events SELECT (SELECT string_agg(sha512((random() + g + h)::text::bytea), '') FROM generate_series(1, 30) h) "
    "FROM generate_series(1, {}) g"
)


def get_statement_error(cluster: Cluster, statement: str) -> str:
    url = f"postgresql://acme~main@{urlsplit(cluster.url).netloc}/postgres"
    try:
        result = subprocess.run(
            ["psql", "-Xc", statement, url], env=cluster.environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
        )
    except subprocess.TimeoutExpired:
        return f"no response within {TIMEOUT_SECONDS} s"
    return result.stderr.strip() if result.returncode else ""


def main() -> None:
    with create_temporary_directory() as root_directory, ExitStack() as mounts, start_cluster() as cluster:
        for node in cluster.list_nodes("storage"):
            move_to_small_disk(cluster, node, root_directory, mounts, 260)
        cluster.call_api("POST", "/v1/tenants", {"name": "acme", "engine": "postgres"}, timeout=120)
        if error := get_statement_error(
            cluster,
            "CREATE TABLE events (v bytea); ALTER TABLE events ALTER v SET STORAGE PLAIN; CREATE TABLE users AS SELECT generate_series(1, 1000) i",
        ):
            raise RuntimeError(error)
        for insert_count in range(1 if IS_CONTROL else 80):
            if error := get_statement_error(cluster, INSERT.format(10_000)):
                break
        print(f"{insert_count=}, {error=}")
        time.sleep(2)
        error = get_statement_error(cluster, "DELETE FROM users WHERE i = 1")
        check_promise(not error, f"the DELETE failed: {error}")


run_script(main, depends_on_timing=True)
