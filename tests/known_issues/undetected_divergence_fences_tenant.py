"""Bringing back the log's current disks after a divergence loses only the commits since then.

All log nodes reboot from old disks, which lack a commit of the tenant `other`. The tenant `acme` commits before they reach the storage
nodes. The current disks return, and the storage nodes restart, as docs/storage.md prescribes. --control leaves that commit out.
"""

import shutil
import time
from itertools import product

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import NodeCluster, run_program, start_nodes


def reboot_log_nodes(cluster: NodeCluster, saved_name: str, restored_name: str = "") -> None:
    """Copies each data directory to saved_name, and replaces it with the earlier copy restored_name if that is given."""
    nodes = cluster.list_nodes("log")
    for node in nodes:
        cluster.power_off_node(node)
    for node in nodes:
        run_program("cp", "-a", "--sparse=always", node["data_dir"], node["volume"] / saved_name)
        if restored_name:
            shutil.rmtree(node["data_dir"])
            (node["volume"] / restored_name).rename(node["data_dir"])
    for node in nodes:
        cluster.start_node(node)
    cluster.restart_query_nodes()


def main() -> None:
    with start_nodes("--partitions", "1", controller_count=1, storage_flags=("--flush-age-ms", "500")) as cluster:
        for tenant in ("other", "acme"):
            cluster.call_api("POST", "/v1/tenants", {"name": tenant})
            cluster.execute_sql(tenant, "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)")
        reboot_log_nodes(cluster, "old")
        cluster.execute_sql("other", "main", "INSERT INTO t VALUES (2)")
        time.sleep(2)
        for log_node, storage_node in product(cluster.list_nodes("log"), cluster.list_nodes("storage")):
            cluster.cut_link(log_node, storage_node)
        reboot_log_nodes(cluster, "current", "old")
        if not IS_CONTROL:
            print("the commit on the old disks returned", cluster.try_sql("acme", "INSERT INTO t VALUES (2)"))
        cluster.restore_links()
        wait_until(lambda: "diverged from the log" in str(cluster.get_status()["problems"]), 30, "the detection of the divergence")
        time.sleep(3)

        reboot_log_nodes(cluster, "discarded", "current")
        for node in cluster.list_nodes("storage"):
            cluster.kill_node(node)
            cluster.start_node(node)
        time.sleep(5)
        cluster.restart_query_nodes()
        result = cluster.try_sql("acme", "SELECT v FROM t")
        check_promise("diverged" not in str(result), f"with the current disks, a read of acme fails: {result}")
        assert isinstance(result, list), result


run_script(main, depends_on_timing=True)
