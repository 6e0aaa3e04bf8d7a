"""A backup beside a running, healthy restore succeeds with a fraction of the tenants, and becomes the default source.

A proxy adds 20 ms to each request of the restore, so that it outlasts the backup. With --control, the backup runs after the restore.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from backup_support import SINGLE_NODES, run_json_command, start_command, start_proxy
from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster, wait_until

TENANT_COUNT = 2000


def main() -> None:
    with create_temporary_directory() as directory:
        location = directory / "backups"
        with start_cluster(*SINGLE_NODES) as cluster, ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda index: cluster.call_api("POST", "/v1/tenants", {"name": f"t{index:04}"}), range(TENANT_COUNT)))
            cluster.run_command("backup", "create", location)
        with start_cluster(*SINGLE_NODES) as cluster, start_proxy(cluster.url, lambda _: time.sleep(0.02)) as proxy_url:
            restore = start_command(cluster, "backup", "restore", location, PAGEFORK_URL=proxy_url)
            wait_until(lambda: len(cluster.call_api("GET", "/v1/tenants")["tenants"]) > 20, 60, "start of the restore")
            if IS_CONTROL:
                restore.wait(300)
            creation = cluster.run_command("backup", "create", location, check=False)
            print(
                f"create exited with {creation.returncode}, is_restore_running={restore.poll() is None}: {creation.stdout}{creation.stderr}"
            )
            if restore.wait(300):
                raise RuntimeError(f"the restore failed: {restore.communicate()[0]}")
        with start_cluster(*SINGLE_NODES) as cluster:
            report = run_json_command(cluster, "backup", "restore", location)
            restored_count = report["restored_tenant_count"]
            check_promise(
                restored_count == TENANT_COUNT,
                f"every command exited with 0, but backup {report['id']} restored {restored_count} of {TENANT_COUNT} tenants",
            )


run_script(main)
