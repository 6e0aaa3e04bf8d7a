"""After a forced recovery, every branch is readable at its surviving head.

The log leader is partitioned from its followers while one commit of each tenant is in flight, and is then killed. The followers elect
a leader, and acknowledge other commits. They lose their disks, and all three start with --force-recovery.
The commits in flight are by then older than the retention, so the recovery does not replay them.

Usage: recovery_keeps_expired_superseded_commit.py [two_segments] [--control]
The tenants get 1, 2 and 3 later commits. With two_segments, the tables of the commit in flight are in different segments.
--control has no commit in flight at the partition.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, wait_until

sys.path.append(str(Path(harness.__file__).parent / "deletion"))
from node_cluster import NodeCluster, start_nodes

LATER_COMMIT_COUNTS = {f"later-{count}": count for count in (1, 2, 3)}
HAS_TWO_SEGMENTS = "two_segments" in ARGUMENTS
READ_STATEMENT = "SELECT (SELECT v FROM a), (SELECT v FROM b), (SELECT count(*) FROM c), (SELECT count(*) FROM d)"
# The state before the partition, and that with the commit whose outcome is unknown.
SURVIVING_STATES = [[[100, 0, 1, 0]], [[90, 10, 1, 0]]]


def read_tenants(cluster: NodeCluster, description: str) -> dict[str, object]:
    cluster.restart_query_nodes()
    results = cluster.read_tenants(list(LATER_COMMIT_COUNTS), READ_STATEMENT)
    print(f"{description}: {results}; problems: {cluster.get_status()['problems']}")
    return results


def send_statements(cluster: NodeCluster, tenant: str, baton: str | None, *statements: str) -> str:
    """Returns the baton of the stream, which stays open."""
    requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]
    return cluster.call_api("POST", f"/db/{tenant}/main/v3/pipeline", {"baton": baton, "requests": requests})["baton"]


def main() -> None:
    with start_nodes("--partitions", "1", "--segment-size", "64KiB" if HAS_TWO_SEGMENTS else "256MiB", controller_count=1) as cluster:
        for tenant in LATER_COMMIT_COUNTS:
            cluster.call_api("POST", "/v1/tenants", {"name": tenant, "retention_seconds": 1})
            tables = [f"CREATE TABLE {name} (v)" for name in "acd"] + [
                "CREATE TABLE padding AS SELECT randomblob(140000)",
                "CREATE TABLE b (v, padding)",
            ]
            cluster.execute_sql(
                tenant, "main", *tables, "INSERT INTO a VALUES (100)", "INSERT INTO b VALUES (0, NULL)", "INSERT INTO c VALUES (1)"
            )
        survivor = cluster.wait_for_preferred_leader(cluster.get_status()["partitions"][0]["id"])
        lost_nodes = [node for node in cluster.list_nodes("log") if node is not survivor]
        batons = {
            tenant: send_statements(
                cluster, tenant, None, "BEGIN", "UPDATE a SET v = 90", "UPDATE b SET v = 10, padding = randomblob(2000)"
            )
            for tenant in LATER_COMMIT_COUNTS
        }
        with ThreadPoolExecutor() as pool:
            # Heartbeats still pass, so that the result does not depend on how long nft takes.
            for node in lost_nodes:
                cluster.cut_link(survivor, node, is_symmetric=False, min_packet_bytes=1000)
            for tenant in [] if IS_CONTROL else LATER_COMMIT_COUNTS:
                pool.submit(send_statements, cluster, tenant, batons[tenant], "COMMIT")
            time.sleep(0.5)
            # The query node would otherwise repeat the commits through the next leader.
            cluster.kill_node(cluster.list_nodes("query")[0])
            cluster.drop_open_connections(survivor)
            cluster.kill_node(survivor)
        cluster.restart_query_nodes()

        for tenant, commit_count in LATER_COMMIT_COUNTS.items():
            wait_until(lambda: cluster.try_sql(tenant, READ_STATEMENT) == SURVIVING_STATES[0], 30, "a read through the next leader")
            cluster.execute_sql(tenant, "main", f"INSERT INTO c VALUES (randomblob({10 if HAS_TWO_SEGMENTS else 9000}))")
            for _ in range(commit_count - 1):
                cluster.execute_sql(tenant, "main", "INSERT INTO d VALUES (1)")
        time.sleep(1)

        for node in lost_nodes:
            cluster.erase_node(node)
        cluster.restore_links()
        for node in cluster.list_nodes("log"):
            cluster.start_node(node, "--force-recovery")
        wait_until(lambda: "forcing recovery" in survivor["log_file"].read_text(), 60, "the forced recovery")
        time.sleep(8)
        results = read_tenants(cluster, "after the recovery")
        verification = cluster.run_command("cluster", "verify", check=False)
        print(f"cluster verify exits with {verification.returncode}: {verification.stdout[-300:]}")
        failures = {tenant: result for tenant, result in results.items() if result not in SURVIVING_STATES}
        check_promise(not failures, f"expected one of {SURVIVING_STATES}, got {failures}")


run_script(main, depends_on_timing=True)
