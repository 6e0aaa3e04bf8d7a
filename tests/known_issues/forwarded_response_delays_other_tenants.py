"""One tenant's large results do not delay another tenant's point reads.

Both tenants have transactions on one query node. The quiet tenant reads through a second node, as behind a load
balancer. Two clients of the other tenant fetch results of 28 MB, in alternating phases from the first node and
through the second. In the control, they use the first node in every phase.
"""

import http.client
import json
import multiprocessing
import statistics
import time
from urllib.parse import urlsplit

from commits_support import HranaStream
from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster

LARGE_QUERY = "WITH RECURSIVE numbers(number) AS (VALUES (1) UNION ALL SELECT number + 1 FROM numbers WHERE number < 280) SELECT hex(zeroblob(50000)) FROM numbers"
PHASE_SECONDS = 4
PHASE_COUNT = 6


def fetch_large_results(cluster: Cluster, url: str, end_time: float) -> None:
    while time.monotonic() < end_time:
        stream = HranaStream(cluster, "reports", url=cluster.query_urls[0])
        stream.execute_sql("BEGIN")
        body = {"baton": stream.baton, "requests": [{"type": "execute", "stmt": {"sql": LARGE_QUERY}}, {"type": "close"}]}
        connection = http.client.HTTPConnection(urlsplit(url).netloc)
        connection.request("POST", stream.path, json.dumps(body).encode(), {"Authorization": f"Bearer {cluster.admin_token}"})
        connection.getresponse().read()
        connection.close()


def measure_read_millis(cluster: Cluster, large_result_url: str) -> list[float]:
    end_time, durations = time.monotonic() + PHASE_SECONDS, []
    clients = [
        multiprocessing.get_context("fork").Process(target=fetch_large_results, args=(cluster, large_result_url, end_time))
        for _ in range(2)
    ]
    for client in clients:
        client.start()
    stream = HranaStream(cluster, "quiet", url=cluster.query_urls[0])
    stream.execute_sql("BEGIN")
    stream.url = cluster.query_urls[1]
    while (start_time := time.monotonic()) < end_time:
        stream.execute_sql("SELECT name FROM users WHERE rowid = 1")
        durations.append((time.monotonic() - start_time) * 1000)
        time.sleep(0.02)
    for client in clients:
        client.join()
        assert client.exitcode == 0, f"a client exited with exitcode={client.exitcode}"
    return durations


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster:
        for name in ("reports", "quiet"):
            cluster.call_api("POST", "/v1/tenants", {"name": name})
        cluster.execute_sql("quiet", "main", "CREATE TABLE users AS SELECT 'first' AS name")
        durations: tuple[list[float], list[float]] = ([], [])
        for phase_index in range(PHASE_COUNT):
            durations[phase_index % 2].extend(measure_read_millis(cluster, cluster.query_urls[0 if IS_CONTROL else phase_index % 2]))
        baseline_millis, tested_millis = (statistics.quantiles(values, n=10)[-1] for values in durations)
        summary = (
            f"the quiet tenant's p90 is {tested_millis:.0f} ms, against {baseline_millis:.0f} ms while the same results are not forwarded"
        )
        print(summary)
        check_promise(tested_millis <= max(20, 2.5 * baseline_millis), summary)


run_script(main, depends_on_timing=True)
