"""The scrubber or `cluster verify` must find a storage replica that a restart would drop.

Damages one storage node at a time, and continues only after several scrub passes, once `cluster verify` and
`cluster status --wait` both report an intact cluster. Then it restarts the cluster, as an upgrade does.

Usage: verify_misses_manifest_damage.py [flip_manifest_bit | remove_layer_files | remove_directory] [--control]
The control flips a bit in a layer file instead, which is found and repaired.
"""

import shutil
import time
from pathlib import Path

from harness import ARGUMENTS, IS_CONTROL, SqlError, check_promise, create_temporary_directory, run_script, start_cluster, wait_until
from storage_support import flip_bit, restart_node

ROW_COUNT = 2000


def damage_directory(directory: Path, fault: str) -> None:
    if fault == "flip_manifest_bit":
        flip_bit(directory / "manifest", 14)
    elif fault == "flip_layer_bit":
        flip_bit(next(directory.glob("*.layers")), 14)
    elif fault == "remove_directory":
        shutil.rmtree(directory)
    else:
        for path in directory.glob("*.layers"):
            path.unlink()


def main() -> None:
    fault = "flip_layer_bit" if IS_CONTROL else (ARGUMENTS or ["flip_manifest_bit"])[0]
    with create_temporary_directory() as root_directory:
        with start_cluster(data_directory=root_directory / "cluster") as cluster:
            for node in cluster.list_nodes("storage"):
                restart_node(cluster, node, "--scrub-interval-ms", "1000", "--flush-age-ms", "2000")
            cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
            cluster.execute_sql(
                "acme",
                "main",
                "CREATE TABLE t (v)",
                f"WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {ROW_COUNT}) INSERT INTO t SELECT randomblob(1000) FROM s",
            )
            directories = [Path(node["data_dir"]) / "layers" for node in cluster.list_nodes("storage")]
            wait_until(lambda: all(any(directory.glob("*.layers")) for directory in directories), 60, "the first flush")
            time.sleep(5)
            for directory in directories:
                damage_directory(directory, fault)
                exit_status = cluster.run_command("cluster", "verify", check=False).returncode
                print(f"{directory.parent.name}: {fault=}, first `cluster verify` {exit_status=}")
                time.sleep(8)
                wait_until(lambda: cluster.run_command("cluster", "verify", check=False).returncode == 0, 60, "a clean verification")
                cluster.run_command("cluster", "status", "--wait")

        with start_cluster(data_directory=root_directory / "cluster") as cluster:
            try:
                rows = cluster.execute_sql("acme", "main", "SELECT count(v) FROM t")
            except SqlError as error:
                rows = str(error)
            file_counts = [len(list(directory.glob("*.layers"))) for directory in directories]
            check_promise(
                rows == [[ROW_COUNT]],
                f"after a restart of a verified cluster: expected [[{ROW_COUNT}]], got {rows!r}; layer {file_counts=}",
            )


run_script(main, depends_on_timing=True)
