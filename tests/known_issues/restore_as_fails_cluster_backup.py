"""A backup of the cluster succeeds while `restore --as` creates a copy of a tenant.

A kept backup contains an earlier tenant with the copy's name. With --control, the copy has a new name.
"""

import threading

from backup_support import SINGLE_NODES, start_command, start_proxy
from harness import IS_CONTROL, check_promise, run_script, start_cluster, wait_until

# `backup restore` sends this request after it has created the incomplete tenant.
SUBMIT_RECORD_PATH = "/internal/backup/v1/452"


def main() -> None:
    is_restoring, may_continue = threading.Event(), threading.Event()

    def delay_restore(path: str) -> None:
        if path == SUBMIT_RECORD_PATH:
            is_restoring.set()
            may_continue.wait(60)

    with start_cluster(*SINGLE_NODES) as cluster, start_proxy(cluster.url, delay_restore) as proxy_url:
        location = cluster.directory / "backups"
        for tenant in ("acme", "copy"):
            cluster.call_api("POST", "/v1/tenants", {"name": tenant})
            cluster.execute_sql(tenant, "main", "CREATE TABLE t (v)")
        cluster.run_command("backup", "create", location)
        cluster.call_api("DELETE", "/v1/tenants/copy?purge=true")
        cluster.run_command("backup", "create", location)

        name = "new-copy" if IS_CONTROL else "copy"
        restore = start_command(cluster, "backup", "restore", location, "--tenant", "acme", "--as", name, PAGEFORK_URL=proxy_url)
        wait_until(is_restoring.is_set, 30, "the start of the restore")
        create = cluster.run_command("backup", "create", location, check=False)
        may_continue.set()
        restore.communicate(timeout=60)
        check_promise(create.returncode == 0 or "incomplete" not in create.stderr, f"`backup create` failed: {create.stderr.strip()}")
        assert create.returncode == 0, create.stderr


run_script(main, depends_on_timing=True)
