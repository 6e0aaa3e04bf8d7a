"""A restore fails because its query node restarts. The next `backup delete --keep` removes its source before the documented rerun.

With --control, the restore is killed at the same point instead.
"""

import threading

from backup_support import SINGLE_NODES, run_json_command, start_command, start_proxy
from harness import IS_CONTROL, check_promise, run_script, start_cluster

SUBMIT_RECORD_PATH = "/internal/backup/v1/452"


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        location = cluster.directory / "backups"
        cluster.call_api("POST", "/v1/tenants", {"name": "acme", "retention_seconds": 0})
        cluster.execute_sql("acme", "main", "CREATE TABLE orders AS SELECT 1 AS id")
        backup_id = run_json_command(cluster, "backup", "create", location)["id"]
        cluster.execute_sql("acme", "main", "DROP TABLE orders")
        restore_arguments = ("backup", "restore", location, backup_id, "--tenant", "acme", "--as", "acme-restored")
        request_event, release_event = threading.Event(), threading.Event()

        def hold_first_record(path: str) -> None:
            if path == SUBMIT_RECORD_PATH:
                request_event.set()
                release_event.wait()

        [query_node] = cluster.list_nodes("query")
        with start_proxy(cluster.url, hold_first_record) as proxy_url:
            restore = start_command(cluster, *restore_arguments, PAGEFORK_URL=proxy_url)
            if not request_event.wait(30):
                raise TimeoutError("the restore sent no record within 30 s")
            if IS_CONTROL:
                restore.kill()
            cluster.kill_node(query_node)
            release_event.set()
            print("first restore:", restore.communicate(timeout=100)[0])
        cluster.start_node(query_node)
        cluster.run_command("cluster", "status", "--wait")

        cluster.run_command("backup", "create", location)
        deletion = cluster.run_command("backup", "delete", location, "--keep", "1", "--yes")
        print("delete:", deletion.stdout, deletion.stderr)
        rerun = cluster.run_command(*restore_arguments, check=False)
        check_promise(rerun.returncode == 0, f"the rerun failed, and no backup has the dropped table: {rerun.stderr}")
        check_promise(cluster.execute_sql("acme-restored", "main", "SELECT id FROM orders") == [[1]], "the restored tenant lacks its row")


run_script(main)
