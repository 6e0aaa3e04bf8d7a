"""With one storage replica, a node with a corrupt manifest must refuse to start, and keep its layer files.

Usage: single_replica_manifest_log.py [flip_log_bit | remove_log | remove_snapshot] [--control]
The control flips a bit in the manifest's snapshot instead, which the node does detect.
"""

import time
from pathlib import Path

from harness import ARGUMENTS, IS_CONTROL, SqlError, check_promise, is_process_running, run_script, start_cluster, wait_until
from storage_support import flip_bit, stop_node

ROW_COUNT = 2000


def main() -> None:
    fault = "flip_snapshot_bit" if IS_CONTROL else (ARGUMENTS or ["flip_log_bit"])[0]
    with start_cluster("--storage-nodes", "1", "--query-nodes", "2") as cluster:
        node = cluster.list_nodes("storage")[0]
        directory = Path(node["data_dir"]) / "layers"
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql(
            "acme",
            "main",
            "CREATE TABLE t (v)",
            f"WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {ROW_COUNT}) INSERT INTO t SELECT randomblob(1000) FROM s",
        )
        wait_until(lambda: any(path.stat().st_size for path in directory.glob("*.log")), 60, "the first flush")
        time.sleep(3)  # The log trims its backlog after the next status report.
        stop_node(cluster, node)

        layer_paths = list(directory.glob("*.layers"))
        log_path, snapshot_path = next(directory.glob("*.log")), directory / "manifest"
        original_contents = {path: path.read_bytes() for path in (log_path, snapshot_path)}
        damaged_path = log_path if "log" in fault else snapshot_path
        if fault.startswith("flip"):
            flip_bit(damaged_path, 14)
        else:
            damaged_path.unlink()
        cluster.start_node(node)
        time.sleep(5)
        has_started = is_process_running(node["pid"])
        deleted_count = sum(not path.exists() for path in layer_paths)
        error_lines = [line for line in Path(node["log_file"]).read_text().splitlines() if "manifest" in line]

        # Undo the fault, which recovers everything if the layer files still exist.
        stop_node(cluster, node)
        for path, content in original_contents.items():
            path.write_bytes(content)
        cluster.start_node(node)
        try:
            rows = cluster.execute_sql("acme", "main", "SELECT count(v) FROM t", url=cluster.query_urls[1])
        except SqlError as error:
            rows = str(error)
        summary = f"{fault=}, {has_started=}, {error_lines=}, deleted {deleted_count} of {len(layer_paths)} layer files; after the fault was undone, {rows=}"
        print(summary)
        check_promise(rows == [[ROW_COUNT]], summary)


run_script(main, depends_on_timing=True)
