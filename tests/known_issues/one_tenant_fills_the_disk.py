"""One tenant's writes do not make another tenant's commits fail, and a DELETE still works on a full disk.

All nodes share a disk of 1,500 MiB. The control stops after 20 MB.
"""

import time

from harness import IS_CONTROL, check_promise, run_script
from storage_support import create_insert_statement, get_sql_error, start_cluster_on_small_disk


def main() -> None:
    with start_cluster_on_small_disk(1500) as cluster:
        for tenant in ["quiet", "heavy"]:
            cluster.call_api("POST", "/v1/tenants", {"name": tenant})
            cluster.execute_sql(tenant, "main", "CREATE TABLE t(x)")
        failure_count = 0
        for _ in range(20 if IS_CONTROL else 1500):
            failure_count = failure_count + 1 if get_sql_error(cluster, "heavy", create_insert_statement(250, 3900)) else 0
            if failure_count == 8:
                break
            time.sleep(min(1, failure_count))
        errors = [
            get_sql_error(cluster, "quiet", "INSERT INTO t VALUES (1)"),
            get_sql_error(cluster, "heavy", "DELETE FROM t WHERE rowid = 1"),
        ]
        check_promise(not any(errors), f"the errors of another tenant's INSERT and of a DELETE are {errors}")


run_script(main, depends_on_timing=True)
