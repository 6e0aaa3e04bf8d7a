"""A PostgreSQL sort that spills leaves the disk's reserve free. The control's sort is small."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, check_promise, run_script
from postgres_support import create_tenant, run_sql
from storage_support import start_cluster_on_small_disk

ROW_COUNT = 1000 if IS_CONTROL else 800_000
SORT = f"SELECT count(*) FROM (SELECT repeat(md5(n::text), 50) FROM generate_series(1, {ROW_COUNT}) n ORDER BY 1) s"


def main() -> None:
    with start_cluster_on_small_disk(1200) as cluster, ThreadPoolExecutor() as executor:
        create_tenant(cluster, "sorter", 18)
        sort = executor.submit(run_sql, cluster, "sorter", "main", SORT)
        while not sort.done():
            free_mebibytes = shutil.disk_usage(cluster.nodes[0]["data_dir"]).free >> 20
            check_promise(free_mebibytes >= 16, f"a sort left {free_mebibytes} MiB free")
            time.sleep(0.002)
        print(f"the sort ended with error={sort.exception()}")


run_script(main, depends_on_timing=True)
