"""The backup job keeps the source of an in-place restore.

A tenant is purged, so that it can be restored. The job runs `create` and `delete --keep 1` before the restore starts. With --control,
its `create` precedes the purge.
"""

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        location = cluster.directory / "backups"
        for tenant in ("acme", "other"):
            cluster.call_api("POST", "/v1/tenants", {"name": tenant})
            cluster.execute_sql(tenant, "main", "CREATE TABLE t (v)")
        cluster.run_command("backup", "create", location)
        if IS_CONTROL:
            cluster.run_command("backup", "create", location)
        cluster.call_api("DELETE", "/v1/tenants/acme?purge=true")
        if not IS_CONTROL:
            cluster.run_command("backup", "create", location)
        cluster.run_command("backup", "delete", location, "--keep", "1", "--yes")
        restore = cluster.run_command("backup", "restore", location, "--tenant", "acme", check=False)
        check_promise("no backup" not in restore.stderr, f"the restore's source was deleted: {restore.stderr.strip()}")
        assert restore.returncode == 0, restore.stderr


run_script(main)
