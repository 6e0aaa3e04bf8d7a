"""Two restores of one backup share a marker, so the first to finish exposes the other's source to `delete --keep`.

The second restore goes to another cluster, as a drill does. With --control, it is left out.
"""

import threading

from backup_support import SINGLE_NODES, run_json_command, start_command, start_proxy
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    has_started, may_continue = threading.Event(), threading.Event()

    def delay_request(_: str) -> None:
        has_started.set()
        may_continue.wait(60)

    with (
        start_cluster(*SINGLE_NODES) as cluster,
        start_cluster(*SINGLE_NODES) as drill_cluster,
        start_proxy(cluster.url, delay_request) as proxy_url,
    ):
        location = cluster.directory / "backups"
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE orders AS SELECT 1 AS id")
        backup_id = run_json_command(cluster, "backup", "create", location)["id"]
        cluster.execute_sql("acme", "main", "DROP TABLE orders")
        arguments = ("backup", "restore", location, backup_id, "--tenant", "acme", "--as", "acme-restored")

        restore = start_command(cluster, *arguments, PAGEFORK_URL=proxy_url)
        has_started.wait(60)
        if not IS_CONTROL:
            drill_cluster.run_command(*arguments)
        cluster.run_command("backup", "create", location)
        deleted_ids = run_json_command(cluster, "backup", "delete", location, "--keep", "1", "--yes")["deleted_ids"]
        may_continue.set()
        output = restore.communicate(timeout=120)[0]
        check_promise(
            backup_id not in deleted_ids, f"delete --keep removed the source of a running restore, which printed: {output.strip()}"
        )


run_script(main)
