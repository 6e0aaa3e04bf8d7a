"""After a forced recovery, every tenant reads and commits.

The log leader fails while a commit on a TTL branch of tenant `ci` is in flight. That branch has a fork without a TTL. The followers acknowledge one
commit on `main` and lose their disks; all three start with --force-recovery. Tenant `other` is idle throughout. Default settings.
--control leaves the fork of the TTL branch out.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import NodeCluster, start_nodes


def send_statements(cluster: NodeCluster, tenant: str, baton: str | None, *statements: str) -> str:
    """Returns the baton of the stream, which stays open."""
    requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]
    return cluster.call_api("POST", f"/db/{tenant}/job/v3/pipeline", {"baton": baton, "requests": requests})["baton"]


def main() -> None:
    with start_nodes("--partitions", "1", controller_count=1) as cluster:
        for tenant in "ci", "other":
            cluster.call_api("POST", "/v1/tenants", {"name": tenant})
            cluster.execute_sql(tenant, "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)")
        cluster.call_api("POST", "/v1/tenants/ci/branches", {"name": "job", "ttl_seconds": 3600})
        if not IS_CONTROL:
            cluster.call_api("POST", "/v1/tenants/ci/branches", {"name": "step", "parent": "job"})
        survivor = cluster.wait_for_preferred_leader(cluster.get_status()["partitions"][0]["id"])
        lost_nodes = [node for node in cluster.list_nodes("log") if node is not survivor]
        baton = send_statements(cluster, "ci", None, "BEGIN", "INSERT INTO t VALUES (randomblob(3000))")
        with ThreadPoolExecutor() as pool:
            # Heartbeats still pass, so that the result does not depend on how long nft takes.
            for node in lost_nodes:
                cluster.cut_link(survivor, node, is_symmetric=False, min_packet_bytes=1000)
            pool.submit(send_statements, cluster, "ci", baton, "COMMIT")
            time.sleep(0.5)
            # The query node would otherwise repeat the commit through the next leader.
            cluster.kill_node(cluster.list_nodes("query")[0])
            cluster.drop_open_connections(survivor)
            cluster.kill_node(survivor)
        cluster.restart_query_nodes()
        wait_until(lambda: cluster.try_sql("ci", "SELECT v FROM t") == [[1]], 30, "a read through the next leader")
        cluster.execute_sql("ci", "main", "INSERT INTO t VALUES (2)")
        time.sleep(1)

        for node in lost_nodes:
            cluster.erase_node(node)
        cluster.restore_links()
        for node in cluster.list_nodes("log"):
            cluster.start_node(node, "--force-recovery")
        wait_until(lambda: "forcing recovery" in survivor["log_file"].read_text(), 60, "the forced recovery")
        time.sleep(8)
        cluster.restart_query_nodes()
        read_result = cluster.try_sql("ci", "SELECT v FROM t")
        print("a read of other/main gives", cluster.try_sql("other", "SELECT v FROM t"))
        write_result = cluster.try_sql("other", "INSERT INTO t VALUES (2)", timeout=75)
        print(f"problems: {cluster.get_status()['problems']}")
        check_promise(
            read_result == [[1]] and write_result == [],
            f"a read of ci/main gives {read_result!r}; a write to other/main gives {write_result!r}",
        )


run_script(main, depends_on_timing=True)
