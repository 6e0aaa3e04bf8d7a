"""A node with one unreadable file starts, and its peers repair it.

While a node is stopped, the ext4 inode of one file is zeroed. The argument selects it: `identity` (default) or `wal` of a log node,
after all log nodes have lost power; `layer` or `manifest` of a storage node.

--control zeroes the file's first block instead, which the node reports as corrupt.
"""

import time
from pathlib import Path

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import run_program, start_nodes

ROLE, PATTERN = {
    "identity": ("log", "identity"),
    "wal": ("log", "raft/wal-*"),
    "layer": ("storage", "layers/*.layers"),
    "manifest": ("storage", "layers/manifest"),
}[ARGUMENTS[0] if ARGUMENTS else "identity"]


def main() -> None:
    with start_nodes(disk_mib={ROLE: 256}, storage_flags=("--flush-age-ms", "500")) as cluster:
        nodes = cluster.list_nodes(ROLE)[: 3 if ROLE == "log" else 1]
        node = nodes[0]
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)")
        wait_until(lambda: list(node["data_dir"].glob(PATTERN)), 30, f"a file {PATTERN}")
        time.sleep(1)
        path = min(node["data_dir"].glob(PATTERN))

        for stopped_node in nodes:
            (cluster.power_off_node if ROLE == "log" else cluster.kill_node)(stopped_node)
        if IS_CONTROL:
            with path.open("r+b") as file:
                file.write(bytes(4096))
        else:
            image = cluster.directory / f"{node['id']}.img"
            run_program("umount", node["volume"])
            run_program("debugfs", "-w", "-R", f"clri /{path.relative_to(node['volume'])}", image)
            run_program("mount", "-o", "loop,errors=continue", image, node["volume"])
        for stopped_node in nodes:
            cluster.start_node(stopped_node)
        time.sleep(5)

        exit_status = node["process"].poll()
        result = cluster.try_sql("acme", "SELECT v FROM t")
        last_line = Path(node["log_file"]).read_text().splitlines()[-1]
        check_promise(
            exit_status is None and result == [[1]], f"{node['id']}: exit_status={exit_status}, {last_line!r}; expected [[1]], got {result}"
        )


run_script(main, depends_on_timing=True)
