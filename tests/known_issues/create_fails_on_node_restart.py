"""`backup create` retries for 60 s when a node restarts.

One node is killed and started again at once during a backup of 300 small tenants. The argument selects its role:
query (default) or log. With --control, no node restarts.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

from backup_support import start_command
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster, wait_until

ROLE = ARGUMENTS[0] if ARGUMENTS else "query"
TENANT_COUNT = 300
ATTEMPT_COUNT = 25


def main() -> None:
    with start_cluster() as cluster:

        def create_tenant(index: int) -> None:
            cluster.call_api("POST", "/v1/tenants", {"name": f"tenant-{index}"})
            cluster.execute_sql(f"tenant-{index}", "main", "CREATE TABLE t AS SELECT randomblob(20000)")

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(create_tenant, range(TENANT_COUNT)))
        location = cluster.directory / "location"
        for attempt in range(ATTEMPT_COUNT):
            shutil.rmtree(location, ignore_errors=True)
            create = start_command(cluster, "backup", "create", location)
            wait_until(lambda: any(location.glob("tenants/*/manifest-*")), 30, "the first manifest")
            if not IS_CONTROL:
                nodes = cluster.list_nodes(ROLE)
                cluster.kill_node(nodes[attempt % len(nodes)])
                cluster.start_node(nodes[attempt % len(nodes)])
            output, _ = create.communicate(timeout=120)
            check_promise(create.returncode == 0, f"backup {attempt + 1} failed without a retry: {output}")
            wait_until(lambda: cluster.run_command("cluster", "status", "--wait", check=False).returncode == 0, 60, "recovery")


run_script(main, depends_on_timing=True)
