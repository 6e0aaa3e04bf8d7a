"""A tenant that is far below its storage quota can write after its restore.

Each fork changes one byte in each page. The cluster stores those versions as deltas, and a restore as whole pages.
With --control, the forks change nothing.
"""

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster

MAX_STORAGE_BYTES = 20 << 20
FORK_COUNT = 20
INSERT_ROWS = (
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000) INSERT INTO files SELECT 2, randomblob(3500) FROM n"
)


def main() -> None:
    with start_cluster() as cluster:
        location = cluster.directory / "backups"
        cluster.call_api("POST", "/v1/tenants", {"name": "original", "quota": {"max_storage_bytes": MAX_STORAGE_BYTES}})
        cluster.execute_sql("original", "main", "CREATE TABLE files (status, content)", INSERT_ROWS)
        for index in range(FORK_COUNT):
            cluster.call_api("POST", "/v1/tenants/original/branches", {"name": f"job-{index}"})
            if not IS_CONTROL:
                cluster.execute_sql("original", f"job-{index}", "UPDATE files SET status = 3")
        cluster.run_command("backup", "create", location)
        cluster.run_command("backup", "restore", location, "--tenant", "original", "--as", "restored")

        for tenant in ["original", "restored"]:
            storage_bytes = cluster.call_api("GET", f"/v1/tenants/{tenant}/usage")["storage_bytes"]
            print(f"{tenant=} {storage_bytes=}")
            try:
                cluster.execute_sql(tenant, "main", "INSERT INTO files VALUES (1, NULL)")
            except SqlError as error:
                check_promise(tenant != "restored", f"the original tenant accepts a write, but its restored copy does not: {error}")
                raise


run_script(main)
