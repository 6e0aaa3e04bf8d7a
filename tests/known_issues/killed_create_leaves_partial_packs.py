"""The next `backup delete` frees the objects of a killed `backup create`.

With --control, no `create` is killed.
"""

import time

from backup_support import SINGLE_NODES, start_command
from harness import IS_CONTROL, check_promise, run_script, start_cluster

FILL_TABLE = (
    "CREATE TABLE t AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 400) SELECT randomblob(100000) FROM n"
)


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        location = cluster.directory / "location"
        for name in ("large", "small"):
            cluster.call_api("POST", "/v1/tenants", {"name": name})
        cluster.execute_sql("large", "main", FILL_TABLE)
        for _ in range(3):
            earlier_paths = set(location.glob("tenants/*/pack-*"))
            create = start_command(cluster, "backup", "create", location, "--full")
            while not IS_CONTROL and create.poll() is None:
                if set(location.glob("tenants/*/pack-*")) - earlier_paths:
                    time.sleep(0.002)
                    create.kill()
            create.wait(60)
        # The manual's alternative to waiting 10 minutes.
        for path in location.glob("locks/*"):
            path.unlink()
        cluster.call_api("DELETE", "/v1/tenants/large?purge=true")
        cluster.run_command("backup", "create", location)
        cluster.run_command("backup", "delete", location, "--keep", "1", "--yes")
        sizes = {path.name: path.stat().st_size for path in location.rglob("*") if path.is_file() and path.stat().st_size > 100_000}
        check_promise(not sizes, f"no backup has the purged tenant, but `delete` left its pages in {sizes}")


run_script(main, depends_on_timing=True)
