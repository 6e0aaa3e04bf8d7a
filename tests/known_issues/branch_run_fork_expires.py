"""`branch run` renews its fork's TTL while the command runs.

One of two query nodes is down for 40% of the TTL, and serves again for the last quarter of it. With the default
TTL of 5 minutes that is an outage of 2 minutes, such as a reboot.
"""

import subprocess
import time
from datetime import datetime

from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster, wait_until

TTL_SECONDS = 60
COMMAND = """
"$1" sql acme "$PAGEFORK_BRANCH" 'CREATE TABLE results (value); INSERT INTO results VALUES (42)' || exit 3
touch "$2"
sleep "$3"
"$1" sql acme "$PAGEFORK_BRANCH" 'SELECT value FROM results'
"""


def is_serving(cluster: Cluster) -> bool:
    try:
        return cluster.send_request("GET", "/v1/tenants/acme/branches")[0] == 200
    except OSError:
        return False


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster:
        cluster.run_command("tenant", "create", "acme")
        ready_path = cluster.directory / "ready"
        command = ["sh", "-c", COMMAND, "sh", cluster.binary, ready_path, str(TTL_SECONDS + 5)]
        runner = subprocess.Popen(
            [cluster.binary, "branch", "run", "acme", "--ttl", str(TTL_SECONDS), "--", *command],
            env=cluster.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        try:
            wait_until(ready_path.exists, 15, "the command's first commit")
            (fork,) = [branch for branch in cluster.call_api("GET", "/v1/tenants/acme/branches")["branches"] if branch["name"] != "main"]
            creation_time = datetime.fromisoformat(fork["created_at"]).timestamp()

            def sleep_until(ttl_fraction: float) -> None:
                time.sleep(max(0, creation_time + ttl_fraction * TTL_SECONDS - time.time()))

            if not IS_CONTROL:
                node = cluster.list_nodes("query")[0]
                sleep_until(0.3)
                cluster.kill_node(node)
                sleep_until(0.7)
                cluster.start_node(node)
                wait_until(lambda: is_serving(cluster), 10, "the query node's restart")
                print(f"the query node serves again {creation_time + TTL_SECONDS - time.time():.1f} s before the fork's expiry")
            output, error_text = runner.communicate(timeout=TTL_SECONDS + 60)
        finally:
            runner.kill()
        check_promise(runner.returncode == 0 and "42" in output, f"the running command lost its fork and the committed row:\n{error_text}")


run_script(main, depends_on_timing=True)
