"""New backups keep the pages of a purged timeline if a live branch forked from it before they were written.

With --control, the later backups are full ones.
"""

import os

from harness import IS_CONTROL, check_promise, run_script, start_cluster

SINGLE_NODES = ("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1")
BRANCH_PATH = "/v1/tenants/acme/branches/main"


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        location, secret = cluster.directory / "backups", os.urandom(32)
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE documents (content)")
        branch = cluster.call_api("PATCH", BRANCH_PATH, {"protected": False})
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "snapshot"})
        cluster.execute_sql("acme", "main", f"INSERT INTO documents VALUES (x'{secret.hex()}'), (randomblob(20000000))")
        cluster.run_command("backup", "create", location)

        cluster.call_api("POST", f"{BRANCH_PATH}/reset", {"source": "snapshot"})
        cluster.call_api("DELETE", f"{BRANCH_PATH}?purge=true&timeline_id={branch['timeline_id']}")
        for _ in range(2):
            cluster.run_command("backup", "create", location, "--full" if IS_CONTROL else "--verify-interval=0")
            print(cluster.run_command("backup", "delete", location, "--keep", "1", "--yes").stdout, end="")

        contents = [path.read_bytes() for path in location.rglob("*") if path.is_file()]
        size_bytes, has_secret = sum(map(len, contents)), any(secret in content for content in contents)
        check_promise(
            not has_secret and size_bytes < 1_000_000,
            f"the only backup follows the purge, but has size_bytes={size_bytes} and has_secret={has_secret}",
        )


run_script(main)
