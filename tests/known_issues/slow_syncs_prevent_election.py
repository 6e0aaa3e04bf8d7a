"""Requests succeed with slow disks on any number of nodes, if a majority of log replicas reach each other.

Usage: slow_syncs_prevent_election.py [DELAY_MILLISECONDS] [--control]     (default: 2200)
Needs root and strace, which delays each fsync and fdatasync of the log nodes. The partition's leader is then killed.
With --control, it keeps running.
"""

import subprocess
import time
from contextlib import ExitStack

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script
from node_cluster import NodeCluster, start_nodes

ELECTION_TIMEOUT_SECONDS = 75


def read_until_success(cluster: NodeCluster, timeout_seconds: float) -> tuple[object, float]:
    """Returns the last result, and the elapsed seconds."""
    start_time = time.monotonic()
    while (result := cluster.try_sql("acme", "SELECT count(*) FROM items")) != [[2]] and time.monotonic() - start_time < timeout_seconds:
        time.sleep(0.2)
    return result, round(time.monotonic() - start_time, 1)


def main() -> None:
    delay_milliseconds = int(ARGUMENTS[0]) if ARGUMENTS else 2200
    with start_nodes("--partitions", "1") as cluster:
        partition_id = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})["partition_id"]
        cluster.execute_sql("acme", "main", "CREATE TABLE items AS SELECT 1 AS id")
        leader = cluster.wait_for_preferred_leader(partition_id)
        follower_tracers = []
        with ExitStack() as tracers:
            for node in cluster.list_nodes("log"):
                command = ["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(node["pid"]), "-e", "trace=fsync,fdatasync"]
                tracer = tracers.enter_context(
                    subprocess.Popen([*command, "-e", f"inject=fsync,fdatasync:delay_enter={delay_milliseconds}ms"])
                )
                tracers.callback(tracer.terminate)
                follower_tracers += [] if node is leader else [tracer]
            time.sleep(2)
            start_time = time.monotonic()
            cluster.execute_sql("acme", "main", "INSERT INTO items VALUES (2)")
            commit_seconds = time.monotonic() - start_time
            if commit_seconds < delay_milliseconds / 1000:
                raise RuntimeError(f"strace did not delay the syncs: {commit_seconds=}")
            print(f"before the kill, a commit took {commit_seconds:.1f} s")
            if not IS_CONTROL:
                cluster.kill_node(leader)
            result, elapsed_seconds = read_until_success(cluster, ELECTION_TIMEOUT_SECONDS)
            print(f"with slow syncs: {result=}, {elapsed_seconds=}")
            if any(tracer.poll() is not None for tracer in follower_tracers):
                raise RuntimeError("the strace process of a follower exited early")
        print("with normal syncs:", read_until_success(cluster, 30))
        check_promise(
            result == [[2]], f"{elapsed_seconds} s after the leader's failure, with two of three replicas connected, a read fails: {result}"
        )


run_script(main)
