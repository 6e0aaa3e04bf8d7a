"""`backup create` reports a truncated or corrupt object and copies in full.

The damaged object is the root of the newest backup. With --control, it is that backup's manifest.
"""

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        location = cluster.directory / "location"
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE orders (id)", "INSERT INTO orders VALUES (1)")
        cluster.run_command("backup", "create", location)
        [path] = location.glob("tenants/*/manifest-*" if IS_CONTROL else "backups/*")
        path.write_bytes(path.read_bytes()[:-1])
        for _ in range(3):
            result = cluster.run_command("backup", "create", location, check=False)
        check_promise(result.returncode == 0, f"every `backup create` fails: {result.stderr}")
        cluster.run_command("backup", "verify", location)


run_script(main)
