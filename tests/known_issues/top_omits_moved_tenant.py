"""GET /v1/top omits a tenant that was busy just before its move. --control omits the move."""

import time

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes

# Exceeds the interval at which a query node reports usage.
REPORT_DELAY_SECONDS = 2.5


def main() -> None:
    with start_nodes(query_count=1) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})

        def has_written_bytes() -> bool:
            return any(tenant["usage"]["write_bytes_per_second"] > 0 for tenant in cluster.call_api("GET", "/v1/top")["tenants"])

        def write_until_listed() -> bool:
            cluster.execute_sql("acme", "main", "CREATE TABLE IF NOT EXISTS files (data)", "INSERT INTO files VALUES (randomblob(1e5))")
            return has_written_bytes()

        wait_until(write_until_listed, 60, "the tenant's usage")
        time.sleep(REPORT_DELAY_SECONDS)
        if not IS_CONTROL:
            cluster.call_api("POST", "/v1/tenants/acme/move", {})
        check_promise(has_written_bytes(), "the list lacks the tenant's writes")


run_script(main, depends_on_timing=True)
