"""A query node that is cut off together with a log partition accepts the tokens of a signing key after its retirement.

Needs root. The key was replaced before the cut. --control cuts no link.
"""

import subprocess
import time

from backup_support import start_command
from harness import IS_CONTROL, Node, check_promise, run_script, wait_until
from node_cluster import run_program, start_nodes

REVOCATION_SECONDS = 6


def drop_responses(server: Node, clients: list[Node]) -> None:
    sockets = subprocess.check_output(["ss", "--tcp", "--numeric", "--processes", "dst", server["address"]], text=True).splitlines()
    for line in sockets:
        if any(f"pid={client['pid']}," in line for client in clients):
            port = line.split()[3].rpartition(":")[2]
            run_program("nft", f"add rule inet faults output tcp sport {server['port']} tcp dport {port} meta mark set 1")


def main() -> None:
    flags = ("--log-replicas", "1", "--storage-replicas", "1")
    with start_nodes(*flags, controller_count=1, log_count=1, storage_count=1, query_count=2) as cluster:
        options = {"token": cluster.call_api("POST", "/v1/tenants", {"name": "acme"})["token"], "url": cluster.query_urls[1]}

        def list_signing_key_ids() -> list[int]:
            return [key["id"] for key in cluster.call_api("GET", "/v1/keys")["keys"] if key["kind"] == "signing"]

        [key_id] = list_signing_key_ids()
        cluster.call_api("POST", "/v1/keys", {"kind": "signing"})
        cluster.execute_sql("acme", "main", "CREATE TABLE items (id)", **options)
        connected_nodes = [*cluster.list_nodes("controller"), cluster.list_nodes("query")[0]]
        for node in [] if IS_CONTROL else cluster.nodes:
            if node not in connected_nodes:
                for connected_node in connected_nodes:
                    cluster.cut_link(node, connected_node)
        if not IS_CONTROL:
            # cut_link lets the response to a pending watch request through, which would carry the retirement.
            drop_responses(connected_nodes[0], [node for node in cluster.nodes if node not in connected_nodes])
        retirement = start_command(cluster, "key", "retire", str(key_id), "--yes")
        wait_until(lambda: key_id not in list_signing_key_ids(), 30, "the retirement")
        time.sleep(REVOCATION_SECONDS)
        result = cluster.try_sql("acme", "INSERT INTO items VALUES (1)", **options)
        retirement.kill()
        print(f"result={result}")
        check_promise(isinstance(result, str), f"a token wrote {REVOCATION_SECONDS} s after the retirement of its key {key_id}")


run_script(main)
