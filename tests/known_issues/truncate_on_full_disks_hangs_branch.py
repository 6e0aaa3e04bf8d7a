"""On nearly full storage disks, TRUNCATE ... RESTART IDENTITY of an unlogged table hangs, and so does a later DROP.

The argument is a major version, 18 by default. With --control, the TRUNCATE has no RESTART IDENTITY.
"""

import subprocess
import time
from contextlib import ExitStack
from urllib.parse import urlsplit

from harness import IS_CONTROL, Cluster, check_promise, create_temporary_directory, run_script, start_cluster
from postgres_support import create_tenant, run_sql
from recovery_support import MAJOR_VERSION
from storage_support import move_to_small_disk

DISK_MEBIBYTES = 260
MAX_INSERT_COUNT = 80
REFUSAL_DELAY_SECONDS = 12
TIMEOUT_SECONDS = 20
# It adds 20 MB of incompressible rows.
INSERT = (
    "INSERT INTO staging (value) SELECT (SELECT string_agg(sha512((random() + row_index + part_index)::text::bytea), '') "
    "FROM generate_series(1, 30) AS part_index) FROM generate_series(1, 10000) AS row_index"
)
READ = "SELECT count(*) FROM users"


def get_statement_error(cluster: Cluster, statement: str) -> str:
    command = ["psql", "-Xc", statement, f"postgresql://shop~main@{urlsplit(cluster.url).netloc}/postgres"]
    try:
        result = subprocess.run(command, env=cluster.environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        return f"no response within {TIMEOUT_SECONDS} s"
    return result.stderr.strip() if result.returncode else ""


def main() -> None:
    with create_temporary_directory() as root_directory, ExitStack() as mounts, start_cluster() as cluster:
        for node in cluster.list_nodes("storage"):
            move_to_small_disk(cluster, node, root_directory, mounts, DISK_MEBIBYTES)
        create_tenant(cluster, "shop", MAJOR_VERSION)
        run_sql(
            cluster,
            "shop",
            "main",
            "CREATE UNLOGGED TABLE staging (id serial, value bytea); ALTER TABLE staging ALTER value SET STORAGE PLAIN",
        )
        run_sql(cluster, "shop", "main", "CREATE TABLE users AS SELECT generate_series(1, 1000) AS id")
        insert_error = next(filter(None, (get_statement_error(cluster, INSERT) for _ in range(MAX_INSERT_COUNT))))
        assert "space" in insert_error or "quota" in insert_error, f"expected a refusal, got {insert_error}"
        time.sleep(REFUSAL_DELAY_SECONDS)
        # The scan sets hint bits, which starts a persist that the storage nodes have no space for.
        read_error = get_statement_error(cluster, "SELECT count(*) FROM staging") or get_statement_error(cluster, READ)
        assert not read_error, f"the read fails before the TRUNCATE: {read_error}"

        statements = ["TRUNCATE staging" + ("" if IS_CONTROL else " RESTART IDENTITY"), READ, "DROP TABLE users"]
        failures = [f"{statement}: {error}" for statement in statements if (error := get_statement_error(cluster, statement))]
        cluster.kill_node(cluster.list_nodes("query")[0])
        check_promise(not failures, "; ".join(failures))


run_script(main)
