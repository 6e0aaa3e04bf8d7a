"""A response has at most 32 MiB, and a tenant's responses at most half of 5/32 of the budget.

A read token selects no rows from 2,000 columns with long names, and reads only the headers of each response. The query node
has a budget of 1 GiB and is killed at 3 GiB. With --control the same text is returned as values instead of names.
"""

import http.client
import json
from urllib.parse import urlsplit

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from isolation_support import MemoryCap, create_tenant, create_token

MAX_RESPONSE_BYTES = 33 << 20
MEMORY_CAP_MEBIBYTES = 3072
REQUEST_COUNT = 60
TEXT = "\x01" * 8000


def main() -> None:
    with start_cluster("--memory-budget", "1GiB") as cluster:
        create_tenant(cluster, "noisy")
        create_tenant(cluster, "quiet")
        token = create_token(cluster, "noisy", "read", branch="main")["token"]
        memory_cap = MemoryCap(cluster.list_nodes("query")[0], MEMORY_CAP_MEBIBYTES)
        source = f"(SELECT '{TEXT}' AS v)" if IS_CONTROL else f'(SELECT 1 AS "{TEXT}") LIMIT 0'
        sql = f"SELECT {','.join('*' * 2000)} FROM {source}"
        body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]})
        responses = []
        try:
            for _ in range(REQUEST_COUNT):
                connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc, timeout=60)
                connection.request("POST", "/db/noisy/main/v3/pipeline", body, {"Authorization": f"Bearer {token}"})
                responses.append((connection, connection.getresponse()))
            quiet_result = cluster.execute_sql("quiet", "main", "SELECT 1")
        except OSError as error:
            quiet_result = repr(error)
        response_bytes = max(response.length or 0 for _, response in responses)
        description = (
            f"{len(responses)} sequential requests of {len(body)} bytes got responses of {response_bytes} bytes; the query node reached "
            f"{memory_cap.peak_mebibytes} MiB on a budget of 1024 MiB; the other tenant's SELECT 1 gave {quiet_result}"
        )
        print(description)
        check_promise(response_bytes <= MAX_RESPONSE_BYTES and not memory_cap.has_killed_node, description)


run_script(main, depends_on_timing=True)
