"""A response has at most 32 MiB, and a tenant's responses stay within the node's memory budget.

A read token sends 12 queries that return no row but have 1,000 columns with a long name, and does not read the responses.
In the control each query returns one row.
"""

import http.client
import json
import re
from pathlib import Path
from urllib.parse import urlsplit

from harness import IS_CONTROL, check_promise, run_script, start_cluster

BUDGET_MIB = 512
REQUEST_COUNT = 12
COLUMN_NAME = "\x01" * 20_000


def main() -> None:
    with start_cluster("--memory-budget", f"{BUDGET_MIB}MiB") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        token = cluster.call_api("POST", "/v1/tenants/acme/tokens", {"access": "read"})["token"]
        sql = f'SELECT {",".join("*" * 1000)} FROM (SELECT 1 AS "{COLUMN_NAME}") WHERE {int(IS_CONTROL)}'
        body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]})
        responses = []
        for _ in range(REQUEST_COUNT):
            connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc, timeout=60)
            connection.request("POST", "/db/acme/main/v3/pipeline", body, {"Authorization": f"Bearer {token}"})
            responses.append((connection, connection.getresponse()))
        response_mib = max(int(response.getheader("Content-Length")) for _, response in responses) >> 20
        status = Path(f"/proc/{cluster.list_nodes('query')[0]['pid']}/status").read_text()
        resident_mib = int(re.search(r"VmRSS:\s+(\d+)", status)[1]) >> 10
        print(f"response_mib={response_mib} resident_mib={resident_mib}")
        check_promise(
            response_mib <= 32 and resident_mib <= BUDGET_MIB,
            f"expected at most 32 MiB per response and {BUDGET_MIB} MiB resident, got {response_mib} and {resident_mib} MiB",
        )


run_script(main)
