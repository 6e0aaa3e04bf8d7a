"""A partition whose disks are lost waits and logs why, instead of continuing without its data.

All three log nodes restart on empty directories, as when their volumes fail to mount. --control empties two of them.
"""

import time

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes


def main() -> None:
    with start_nodes() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)")
        emptied_nodes = cluster.list_nodes("log")[1 if IS_CONTROL else 0 :]
        for node in emptied_nodes:
            cluster.erase_node(node)
        for node in emptied_nodes:
            cluster.start_node(node)
        time.sleep(8)

        result = cluster.try_sql("acme", "SELECT v FROM t")
        is_healthy = cluster.get_status()["healthy"]
        if is_healthy:
            for arguments in [["cluster", "verify"], ["backup", "create", cluster.directory / "backup"]]:
                command = cluster.run_command(*arguments, check=False)
                print(f"pagefork {arguments[0]} {arguments[1]} exited with {command.returncode}: {command.stdout.strip()}")
        check_promise(not is_healthy and "tenant_not_found" not in result, f"healthy={is_healthy}, and a read returned {result}")


run_script(main, depends_on_timing=True)
