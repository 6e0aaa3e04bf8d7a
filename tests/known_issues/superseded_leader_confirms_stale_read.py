"""A snapshot contains every commit that was acknowledged before it began.

The log leader is paused, and partitioned from its followers. The log node moves to a second machine, with its address and a copy of
its directory. One follower is partitioned from the other log nodes after it has recorded the move, and a commit is acknowledged in a new term.
The first machine then resumes. A private /dev/shm and a DNAT rule stand for the second machine.
--control leaves the follower's partition out.
"""

import json
import os
import shutil
import signal
import time
from typing import Any

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import NodeCluster, run_program, start_nodes
from websockets.sync.client import ClientConnection, connect

SECOND_MACHINE_PREFIX = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "sh"]
SECOND_PORT = 20500


def send_message(connection: ClientConnection, message: dict[str, Any]) -> dict[str, Any]:
    connection.send(json.dumps(message))
    return json.loads(connection.recv(timeout=2))


def open_stream(cluster: NodeCluster) -> ClientConnection:
    """Opens a Hrana stream over a WebSocket to the second query node."""
    connection = connect(
        cluster.query_urls[1].replace("http", "ws") + "/db/acme/main/", subprotocols=["hrana3"], proxy=None, close_timeout=0.1
    ).__enter__()
    send_message(connection, {"type": "hello", "jwt": cluster.admin_token})
    send_message(connection, {"type": "request", "request_id": 1, "request": {"type": "open_stream", "stream_id": 1}})
    return connection


def read_value(connection: ClientConnection) -> str:
    """Reads in autocommit mode. Returns the value or the error."""
    request = {"type": "execute", "stream_id": 1, "stmt": {"sql": "SELECT v FROM t"}}
    try:
        message = send_message(connection, {"type": "request", "request_id": 2, "request": request})
    except TimeoutError:
        return "timeout"
    return message["response"]["result"]["rows"][0][0]["value"] if message["type"] == "response_ok" else str(message)


def run_attempt() -> None:
    with start_nodes("--partitions", "1", controller_count=1, query_count=2) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)", "INSERT INTO t VALUES (1)")
        partition_id = cluster.get_status()["partitions"][0]["id"]
        leader = cluster.wait_for_preferred_leader(partition_id)
        voter, witness = [node for node in cluster.list_nodes("log") if node is not leader]
        writer, reader_url = cluster.list_nodes("query")[0], cluster.query_urls[1]
        # The leader keeps its quorum through the witness, and the reader learns that.
        for node in leader, witness:
            cluster.cut_link(voter, node)
        for _ in range(40):
            cluster.execute_sql("acme", "main", "SELECT v FROM t", url=reader_url)
            time.sleep(0.03)

        second_directory = cluster.directory / "second-machine"
        shutil.copytree(leader["data_dir"], second_directory)
        run_program("sync", *(path for path in second_directory.rglob("*")))
        replacements = {leader["data_dir"]: second_directory, leader["address"]: f"127.0.0.1:{SECOND_PORT}"}
        command = SECOND_MACHINE_PREFIX + [replacements.get(word, word) for word in leader["command"]] + ["--advertise", leader["address"]]
        successor = leader | {"id": "successor", "port": SECOND_PORT, "command": command, "log_file": cluster.directory / "successor.log"}
        # Only new connections reach the second machine.
        run_program(
            "nft",
            "add table ip move; add chain ip move output { type nat hook output priority -100; }; "
            f"add rule ip move output tcp dport {leader['port']} tcp flags == syn dnat to 127.0.0.1:{SECOND_PORT}",
        )
        if not IS_CONTROL:
            # The link to the witness fails at the first pre-vote request, which is the first packet of 122 to 131 bytes.
            cluster.cut_link(witness, successor, is_symmetric=False)
            rule = f"add rule inet faults output meta skgid {SECOND_PORT} tcp dport"
            run_program(
                "nft",
                "add set inet faults cut_ports { type inet_service; flags dynamic; }; flush set inet faults cut_ports; "
                f"{rule} {witness['port']} meta length 122-131 add @cut_ports {{ tcp dport }}; {rule} @cut_ports meta mark set 1",
            )
        connection = open_stream(cluster)
        assert read_value(connection) == "1"
        cluster.kill_node(writer)
        os.kill(leader["pid"], signal.SIGSTOP)
        pause_time = time.monotonic()
        cluster.start_node(successor)
        cluster.nodes.append(successor)
        cluster.start_node(writer)
        cluster.cut_link(leader, witness)
        wait_until(lambda: cluster.try_sql("acme", "UPDATE t SET v = 2", timeout=4) == [], 20, "a commit in the new term")
        os.kill(leader["pid"], signal.SIGCONT)
        pause_seconds = time.monotonic() - pause_time
        result = read_value(connection)
        connection.close()
        run_program("nft", "flush chain inet faults output; delete table ip move")
        print(f"{pause_seconds=:.2f}, {result=}")
        check_promise(result != "1", f"after the acknowledged update to 2, a read returns {result}")


def main() -> None:
    for _ in range(4):
        run_attempt()


run_script(main, depends_on_timing=True)
