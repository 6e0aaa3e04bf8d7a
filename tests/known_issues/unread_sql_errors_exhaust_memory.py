"""One tenant gets at most half of a query node's request memory, and cannot exhaust the node's.

A read token sends 20 short queries to POST /sql, whose error messages quote a value of 8 MB, and does not read the responses.
With --control the queries return that value as a row.
"""

from access_support import create_neon_headers, create_tenant, create_token, measure_query_node_mebibytes, open_unread_response
from harness import IS_CONTROL, check_promise, run_script, start_cluster

BUDGET_MEBIBYTES = 512
REQUEST_COUNT = 20


def main() -> None:
    with start_cluster("--memory-budget", f"{BUDGET_MEBIBYTES}MiB") as cluster:
        create_tenant(cluster, "shop", 15, quota={"max_connections": 2})
        headers = create_neon_headers("shop~main", create_token(cluster, "shop", "read", "main")["token"])
        body = {"query": f"SELECT repeat(chr(1), 8000000)::{'text' if IS_CONTROL else 'integer'}"}
        responses = [open_unread_response(cluster, "POST", "/sql", body, headers) for _ in range(REQUEST_COUNT)]
        used_mebibytes = measure_query_node_mebibytes(cluster)
        print(f"used_mebibytes={used_mebibytes}")
        check_promise(
            used_mebibytes < BUDGET_MEBIBYTES,
            f"with {len(responses)} unread responses, a query node with a budget of {BUDGET_MEBIBYTES} MiB uses {used_mebibytes} MiB",
        )


run_script(main)
