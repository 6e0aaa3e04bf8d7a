"""One rolled-back controller disk hides no tenant, although removed machines boot again.

Machines A, B and C each run a controller, a log node and a storage node. B dies. B and C are replaced by D and E with `drain` and
`remove`, and C's directories are emptied. Tenant alice is created. Every node loses power. A, B and C boot 12 s before the others.
A's directories return to an old copy. With --control, the log node of B stays down.
"""

import shutil
import time

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes


def main() -> None:
    with start_nodes("--partitions", "1") as cluster:
        restored_nodes, dead_nodes, emptied_nodes = (
            [cluster.list_nodes(role)[index] for role in ("controller", "log", "storage")] for index in range(3)
        )
        former_nodes = restored_nodes + dead_nodes + emptied_nodes
        for node in restored_nodes:
            cluster.kill_node(node)
            shutil.copytree(node["data_dir"], node["volume"] / "copy")
            cluster.start_node(node)
        cluster.wait_until_balanced()

        for node in dead_nodes:
            cluster.kill_node(node)
        for node in dead_nodes + emptied_nodes:
            successor = cluster.add_node(node["role"], domain=node["id"])
            wait_until(
                lambda: successor["address"] in str(cluster.send_request("GET", "/v1/cluster")[1]), 60, f"the join of {successor['id']}"
            )
        time.sleep(3)
        for node in dead_nodes + emptied_nodes:
            for command in ("drain", "remove"):
                wait_until(
                    lambda: cluster.run_command("cluster", command, node["address"], check=False).returncode == 0,
                    60,
                    f"{command} of {node['id']}",
                )
        for node in emptied_nodes:
            (cluster.kill_node if node["role"] == "storage" else cluster.power_off_node)(node)
            shutil.rmtree(node["data_dir"])
        cluster.call_api("POST", "/v1/tenants", {"name": "alice"})
        cluster.execute_sql("alice", "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES ('row of alice')")
        time.sleep(3)
        cluster.run_command("cluster", "status", "--wait", "--timeout", "30s")

        other_nodes = [node for node in cluster.nodes if node not in former_nodes]
        for node in restored_nodes + other_nodes:
            (cluster.power_off_node if node["role"] in ("controller", "log") else cluster.kill_node)(node)
        for node in restored_nodes:
            shutil.rmtree(node["data_dir"])
            shutil.copytree(node["volume"] / "copy", node["data_dir"])
        for node in former_nodes:
            if not (IS_CONTROL and node["role"] == "log" and node in dead_nodes):
                cluster.start_node(node)
        time.sleep(12)
        for node in other_nodes:
            cluster.start_node(node)
        time.sleep(15)

        wait_until(lambda: cluster.send_request("GET", "/v1/tenants")[0] == 200, 60, "a list of tenants")
        names = [tenant["name"] for tenant in cluster.call_api("GET", "/v1/tenants")["tenants"]]
        rows = cluster.try_sql("alice", "SELECT v FROM t")
        status, tenant = cluster.send_request("POST", "/v1/tenants", {"name": "bob"})
        new_tenant_rows = (
            cluster.try_sql("bob", "SELECT v FROM t", token=tenant["token"]) if status == 201 else f"creation failed: {tenant}"
        )
        check_promise(
            names == ["alice"] and rows == [["row of alice"]] and "no such table" in new_tenant_rows,
            f"expected tenant alice with one row, and no table in bob; got tenants={names}, rows={rows}, new_tenant_rows={new_tenant_rows}",
        )


run_script(main, depends_on_timing=True)
