"""`backup delete --keep` removes a purged tenant's last backup after the grace period.

The tenant is moved once before its backup, and is never undeleted. The modification times of the backups are set back instead of
waiting for a day. --control does not move the tenant.
"""

import os
import time

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import start_nodes

AGE_SECONDS = 30 * 24 * 3600


def main() -> None:
    with start_nodes() as cluster:
        location = cluster.directory / "backups"
        for name in ["departed", "staying"]:
            cluster.call_api("POST", "/v1/tenants", {"name": name})
            cluster.execute_sql(name, "main", "CREATE TABLE items AS SELECT 'personal data' AS value")
        if not IS_CONTROL:
            cluster.run_command("tenant", "move", "departed", "--yes")
        cluster.run_command("backup", "create", location)
        cluster.call_api("DELETE", "/v1/tenants/departed?purge=true")
        cluster.run_command("backup", "create", location)
        for path in location.rglob("*"):
            os.utime(path, (time.time() - AGE_SECONDS,) * 2)
        cluster.run_command("backup", "create", location)
        deletion = cluster.run_command("backup", "delete", location, "--keep", "1", "--yes")
        print(deletion.stdout, deletion.stderr)
        restore = cluster.run_command("backup", "restore", location, "--tenant", "departed", check=False)
        check_promise(
            restore.returncode != 0,
            f"30 days after the purge, --keep 1 kept the tenant's backup, and a restore returns {cluster.try_sql('departed', 'SELECT value FROM items')}",
        )


run_script(main)
