"""A replacement cluster publishes a whole-cluster backup although it never restored `blog`. The next restore lacks its rows.

The argument selects what precedes `restore --tenant shop` in the replacement cluster:
`purged` (default) creates and purges two unrelated tenants, and `recreated` creates an empty tenant `blog`.
`--control` does neither.
"""

from harness import ARGUMENTS, IS_CONTROL, SqlError, check_promise, create_temporary_directory, run_script, start_cluster

CASE = "control" if IS_CONTROL else ARGUMENTS[0] if ARGUMENTS else "purged"


def main() -> None:
    with create_temporary_directory() as directory:
        location = directory / "backups"
        with start_cluster() as primary:
            for name in ["blog", "shop"]:
                print(name, primary.call_api("POST", "/v1/tenants", {"name": name})["id"])
                primary.execute_sql(name, "main", "CREATE TABLE items AS SELECT 1 AS value")
            primary.run_command("backup", "create", location)
        with start_cluster() as replacement:
            if CASE == "purged":
                for _ in range(2):
                    print("smoke-test", replacement.call_api("POST", "/v1/tenants", {"name": "smoke-test"})["id"])
                    replacement.run_command("tenant", "delete", "smoke-test", "--purge", "--yes")
            if CASE == "recreated":
                replacement.run_command("tenant", "create", "blog")
            replacement.run_command("backup", "restore", location, "--tenant", "shop")
            result = replacement.run_command("backup", "create", location, check=False)
            print(f"create: {result.returncode=}, {result.stderr[:100]=}")
        with start_cluster() as target:
            result = target.run_command("backup", "restore", location)
            try:
                rows: object = target.execute_sql("blog", "main", "SELECT value FROM items")
            except SqlError as error:
                rows = str(error)
            check_promise(rows == [[1]], f"restore exits with 0 and prints {result.stdout + result.stderr!r}, but blog has {rows=}")


run_script(main)
