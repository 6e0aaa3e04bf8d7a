"""A rerun of `pagefork up` reopens its data.

While the cluster is stopped, another program listens on an internal port that `up` had picked at random. --control listens on another port.
"""

import socket

from harness import IS_CONTROL, Violation, check_promise, create_temporary_directory, run_script, start_cluster


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster(data_directory=directory / "data") as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
            cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)")
            port = int(cluster.list_nodes("storage")[0]["address"].rpartition(":")[2])
        with socket.create_server(("127.0.0.1", 0 if IS_CONTROL else port)):
            try:
                with start_cluster(data_directory=directory / "data") as cluster:
                    rows = cluster.execute_sql("acme", "main", "SELECT v FROM t")
            except RuntimeError as error:
                raise Violation(f"with one storage node's port in use: {error}") from error
        check_promise(rows == [[1]], f"expected [[1]], got {rows}")


run_script(main)
