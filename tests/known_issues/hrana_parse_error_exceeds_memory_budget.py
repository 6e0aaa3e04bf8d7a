"""One tenant's requests within its share of the request memory keep a query node within its budget.

A read token sends four concurrent pipelines whose `requests` is a string of 16 MB instead of an array.
With --control that string is the value of an unknown field.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from access_support import create_tenant, create_token
from harness import IS_CONTROL, check_promise, run_script, start_cluster

BUDGET_MEBIBYTES = 512
CLIENT_COUNT = 4
BODY = b'{"%s": "%s"}' % (b"unknown" if IS_CONTROL else b"requests", b"\x7f" * 16_000_000)


def main() -> None:
    with start_cluster("--memory-budget", f"{BUDGET_MEBIBYTES}MiB") as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        create_tenant(cluster, "acme")
        token = create_token(cluster, "acme", "read", "main")["token"]
        statuses = set(
            executor.map(lambda _: cluster.send_request("POST", "/db/acme/main/v3/pipeline", BODY, token=token)[0], range(3 * CLIENT_COUNT))
        )
        lines = Path(f"/proc/{cluster.list_nodes('query')[0]['pid']}/status").read_text().splitlines()
        peak_mebibytes = next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) >> 10
        print(f"statuses={statuses}, peak_mebibytes={peak_mebibytes}")
        check_promise(
            peak_mebibytes < BUDGET_MEBIBYTES, f"a query node with a budget of {BUDGET_MEBIBYTES} MiB reached {peak_mebibytes} MiB"
        )


run_script(main)
