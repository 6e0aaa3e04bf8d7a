"""A restore of a tenant that had a forced recovery makes the diff of a changed fork report no difference.

The original tenant refuses that diff. With --control, no recovery precedes the backup.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes


def main() -> None:
    with start_nodes(controller_count=1) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "shop"})
        cluster.execute_sql("shop", "main", "CREATE TABLE users AS SELECT 'Ada' AS name")
        cluster.call_api("POST", "/v1/tenants/shop/branches", {"name": "fork"})
        cluster.execute_sql("shop", "fork", "DROP TABLE users")
        time.sleep(2)
        if not IS_CONTROL:
            survivor, *lost_nodes = cluster.list_nodes("log")
            cluster.kill_node(survivor)
            for node in lost_nodes:
                cluster.erase_node(node)
            for node in cluster.list_nodes("log"):
                cluster.start_node(node, "--force-recovery")
            wait_until(lambda: "forcing recovery" in survivor["log_file"].read_text(), 60, "the forced recovery")
            cluster.wait_until_balanced()
            assert cluster.send_request("GET", "/v1/tenants/shop/branches/fork/diff")[0] == 410
        cluster.run_command("backup", "create", cluster.directory / "backups")
        cluster.run_command("backup", "restore", cluster.directory / "backups", "--tenant=shop", "--as=copy")
        result = cluster.run_command("branch", "diff", "copy", "fork", "--exit-code", check=False)
        check_promise(result.returncode != 0, f"the fork has dropped a table, and its diff printed {result.stdout!r}")


run_script(main)
