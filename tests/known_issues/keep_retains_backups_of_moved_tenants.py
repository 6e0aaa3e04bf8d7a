"""`backup delete --keep` never deletes the last backup of a purged tenant that had moved to another log partition.

Each round stands for two days of the documented cron job, in which one tenant is purged. With --control, no tenant moves.
"""

import json
import os

from harness import IS_CONTROL, check_promise, run_script, start_cluster

PURGED_TENANT_COUNT = 4
ROUND_SECONDS = 2 * 86400


def main() -> None:
    with start_cluster("--log-nodes", "4", "--storage-nodes", "1", "--controller-nodes", "1") as cluster:
        cluster.run_command("cluster", "status", "--wait=balanced")
        location = cluster.directory / "backups"
        purged_names = [f"customer-{index}" for index in range(PURGED_TENANT_COUNT)]
        for name in ["permanent", *purged_names]:
            cluster.call_api("POST", "/v1/tenants", {"name": name})
            cluster.execute_sql(name, "main", "CREATE TABLE orders (id)")
            if not IS_CONTROL:
                cluster.run_command("tenant", "move", name)
        for _ in range(PURGED_TENANT_COUNT + 3):
            cluster.run_command("backup", "create", location)
            deletion = cluster.run_command("backup", "delete", location, "--keep", "1", "--yes")
            if purged_names:
                cluster.call_api("DELETE", f"/v1/tenants/{purged_names.pop()}?purge=true")
            # The grace period of a deleted tenant follows the modification times of the roots.
            for path in (location / "backups").iterdir():
                modification_time = path.stat().st_mtime - ROUND_SECONDS
                os.utime(path, (modification_time, modification_time))
        backups = json.loads(cluster.run_command("backup", "list", location, "--json").stdout)
        check_promise(
            len(backups) == 1, f"--keep 1 left backup_count={len(backups)} six days after the last purge: {deletion.stderr[:220]}"
        )


run_script(main)
