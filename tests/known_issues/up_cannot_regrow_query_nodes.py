"""`pagefork up` reopens its data directory after --query-nodes was lowered and raised again.

--control keeps --query-nodes 2 in all three runs.
"""

from harness import IS_CONTROL, Violation, check_promise, create_temporary_directory, run_script, start_cluster


def main() -> None:
    with create_temporary_directory() as directory:
        data_directory = directory / "data"
        with start_cluster("--query-nodes", "2", data_directory=data_directory) as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        with start_cluster("--query-nodes", "2" if IS_CONTROL else "1", data_directory=data_directory):
            pass
        try:
            with start_cluster("--query-nodes", "2", data_directory=data_directory) as cluster:
                rows = cluster.execute_sql("acme", "main", "SELECT 1", url=cluster.query_urls[1])
        except RuntimeError as error:
            raise Violation(f"the third run failed: {error}") from error
        check_promise(rows == [[1]], f"expected [[1]], got {rows}")


run_script(main)
