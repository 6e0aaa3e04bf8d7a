"""`backup delete --keep` removes a backup during its restore from a read-only location. The restore fails, and cannot be repeated.

Needs root. With --control, the restore can write to the location.
"""

import subprocess
import threading

from backup_support import SINGLE_NODES, run_json_command, start_proxy
from harness import IS_CONTROL, check_promise, run_script, start_cluster, wait_until

MOUNT_SCRIPT = f'mount -o bind,{"rw" if IS_CONTROL else "ro"} "$0" "$0" && exec "$@"'
SUBMIT_RECORD_PATH = "/internal/backup/v1/452"


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        location = cluster.directory / "backups"
        cluster.call_api("POST", "/v1/tenants", {"name": "acme", "retention_seconds": 0})
        cluster.execute_sql("acme", "main", "CREATE TABLE orders AS SELECT 1 AS id")
        backup_id = run_json_command(cluster, "backup", "create", location)["id"]
        cluster.execute_sql("acme", "main", "DROP TABLE orders")
        cluster.run_command("backup", "create", location)
        request_event, release_event = threading.Event(), threading.Event()

        def hold_first_record(path: str) -> None:
            if path == SUBMIT_RECORD_PATH:
                request_event.set()
                release_event.wait()

        command = ["unshare", "--mount", "sh", "-c", MOUNT_SCRIPT, location, cluster.binary]
        command += ["backup", "restore", location, backup_id, "--tenant", "acme", "--as", "restored"]
        with start_proxy(cluster.url, hold_first_record) as proxy_url:
            restore = subprocess.Popen(command, env=cluster.environment | {"PAGEFORK_URL": proxy_url}, stderr=subprocess.PIPE, text=True)
            wait_until(lambda: request_event.is_set() or restore.poll() is not None, 60, "the restore's first record")
            if not request_event.is_set():
                print(f"refused: {restore.communicate()[1]}")
                return
            cluster.run_command("backup", "delete", location, "--keep", "1", "--yes")
            release_event.set()
            stderr = restore.communicate(timeout=100)[1]
        check_promise(restore.returncode == 0, f"the restore failed after `delete --keep 1`: {stderr[-300:]!r}")


run_script(main)
