"""`delete --keep` retains the last backup of a purged tenant that has the mark of an undelete. --control omits the undelete.

A move under commit add4b20 left the same mark.
"""

import json
import os
import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import SINGLE_NODES

# Exceeds the grace period of a deleted tenant.
BACKUP_AGE_SECONDS = 25 * 3600


def main() -> None:
    with start_cluster(*SINGLE_NODES, "--query-nodes", "1") as cluster:
        location = cluster.directory / "backups"
        for name in ["kept", "purged"]:
            cluster.call_api("POST", "/v1/tenants", {"name": name})
        if not IS_CONTROL:
            cluster.call_api("DELETE", "/v1/tenants/purged")
            cluster.call_api("POST", "/v1/tenants/purged/undelete", {})
        first_id = json.loads(cluster.run_command("backup", "create", location, "--json").stdout)["id"]
        cluster.call_api("DELETE", "/v1/tenants/purged?purge=true")
        cluster.run_command("backup", "create", location)
        for path in location.rglob("*"):
            os.utime(path, (time.time() - BACKUP_AGE_SECONDS,) * 2)
        cluster.run_command("backup", "create", location)
        result = json.loads(cluster.run_command("backup", "delete", location, "--keep", "1", "--yes", "--json").stdout)
        check_promise(first_id in result["deleted_ids"], f"the purged tenant's backup {first_id} stays: {result}")


run_script(main)
