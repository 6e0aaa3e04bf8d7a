"""Requests succeed while a query node's disk is stalled.

A query node's file system is frozen. A tenant revokes a token and deletes a branch through that node.
--control does not freeze it.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, check_promise, run_script
from node_cluster import NodeCluster, run_program, start_nodes

TIMEOUT_SECONDS = 60


def is_answered(cluster: NodeCluster, path: str, url: str, token: str) -> bool:
    """Returns whether a DELETE of `path` gets any response, including an error, before the timeout."""
    start_time = time.monotonic()
    try:
        cluster.call_api("DELETE", path, url=url, token=token, timeout=TIMEOUT_SECONDS)
    except (OSError, RuntimeError) as error:
        print(f"DELETE {path}: {error!r}")
    return time.monotonic() - start_time < TIMEOUT_SECONDS


def main() -> None:
    with start_nodes(query_count=2, disk_mib={"query": 2048}) as cluster, ThreadPoolExecutor() as executor:
        stalled_url, healthy_url = cluster.query_urls
        token = cluster.call_api("POST", "/v1/tenants", {"name": "shop"}, url=stalled_url)["token"]
        cluster.execute_sql("shop", "main", "CREATE TABLE item (value)", url=stalled_url, token=token)
        cluster.call_api("POST", "/v1/tenants/shop/branches", {"name": "job"}, url=stalled_url, token=token)
        write_token = cluster.call_api("POST", "/v1/tenants/shop/tokens", {"access": "write"}, url=stalled_url, token=token)
        paths = [f"/v1/tenants/shop/tokens/{write_token['id']}", "/v1/tenants/shop/branches/job"]
        volume = cluster.list_nodes("query")[0]["volume"]
        if not IS_CONTROL:
            run_program("fsfreeze", "--freeze", volume)
        try:
            answers = list(executor.map(lambda path: is_answered(cluster, path, stalled_url, token), paths))
            write_result = cluster.try_sql(
                "shop", "INSERT INTO item VALUES (1) RETURNING value", url=stalled_url, token=write_token["token"]
            )
            is_serving, status = cluster.is_serving(stalled_url), cluster.call_api("GET", "/v1/cluster", url=healthy_url)
        finally:
            if not IS_CONTROL:
                run_program("fsfreeze", "--unfreeze", volume)
        print(f"/healthz succeeds={is_serving}; problems={status['problems']}; a write with the token returns {write_result}")
        check_promise(
            all(answers) or not is_serving, f"within {TIMEOUT_SECONDS} s, revocation answered={answers[0]}, deletion answered={answers[1]}"
        )


run_script(main)
