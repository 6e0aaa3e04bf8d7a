"""A forwarded session stays on its relay after a cut has ended, so a later restart of one log node ends it.

Needs root, iproute2 and nftables. With --control, no link is cut.
"""

import time

import psycopg
from harness import IS_CONTROL, Violation, run_script
from network_cluster import start_network_cluster
from postgres_support import create_tenant, open_session

CUT_SECONDS = 6
HEALTHY_SECONDS = 20


def main() -> None:
    with start_network_cluster(query_count=2) as (network, cluster):
        create_tenant(cluster, "shop", 18)
        owner, forwarder = network.list_nodes("query")
        with open_session(cluster, "shop"), open_session(cluster, "shop", node_index=1) as session:
            if not IS_CONTROL:
                links = [(owner, forwarder), (forwarder, owner)]
                network.cut_links(links)
                time.sleep(CUT_SECONDS)
                network.restore_links(links)
            time.sleep(HEALTHY_SECONDS)
            session.execute("SELECT 1")
            for node in network.list_nodes("log"):
                network.wait_until_healthy()
                node.process.terminate()
                node.process.wait()
                network.start_node(node)
                time.sleep(2)
                try:
                    session.execute("SELECT 1")
                except psycopg.OperationalError as error:
                    raise Violation(
                        f"over {HEALTHY_SECONDS} s after the link was repaired, SIGTERM to {node.name} ended the session: {error}"
                    ) from None


run_script(main)
