"""A fork's writes never reach its parent, also after an upgrade.

The previous release creates `feature` and its fork `feature/x`. After the upgrade, @libsql/client writes to
/db/acme/feature%2Fx. --control appends the trailing slash.
"""

from harness import FIRST_RELEASE_BINARY, IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster
from sqlite_support import execute_with_javascript_client


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster(binary=FIRST_RELEASE_BINARY, data_directory=directory / "data") as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
            cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)")
            cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "feature"})
            cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "feature/x", "parent": "feature"})
        with start_cluster(data_directory=directory / "data") as cluster:
            url = f"{cluster.url.rstrip('/')}/db/acme/feature%2Fx" + ("/" if IS_CONTROL else "")
            outcome = execute_with_javascript_client(cluster, url, "DELETE FROM t")
            rows = {name: cluster.execute_sql("acme", name, "SELECT v FROM t") for name in ["feature", "feature/x"]}
            check_promise(rows["feature"] == [[1]], f"a DELETE for feature/x {outcome}, and emptied its parent: {rows}")


run_script(main)
