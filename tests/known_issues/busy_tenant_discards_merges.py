"""Each collection of a busy tenant's segment is completed and then discarded, as if a forced recovery had occurred.

A merge must last for a million of the tenant's LSNs. A read limit on the storage disks gives a small segment the merge time of a large one.
With `--control`, the limit is the same, but the tenant stops its rapid forks. Takes about six minutes.
Needs root and the blkio controller of cgroup v1, or io of v2.
"""

import asyncio
import json
import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

from collection_support import FLUSH_WAIT_SECONDS, measure_free_mebibytes, start_cluster_on_small_disks
from harness import IS_CONTROL, Cluster, check_promise, run_script
from storage_support import create_insert_statement

CONNECTION_COUNT = 128
LIVE_BYTES, GARBAGE_BYTES = 30_000_000, 30_000_000
LSNS_PER_MERGE = 1_500_000
OBSERVED_MERGE_COUNT = 1.6


async def replace_branches(cluster: Cluster, token: str, stop_event: threading.Event) -> None:
    async def run_connection(index: int) -> None:
        url = urlsplit(cluster.url)
        reader, writer = await asyncio.open_connection(url.hostname, url.port)
        body = json.dumps({"name": f"job-{index}", "ttl_seconds": 3600, "replace": True})
        headers = f"Host: {url.netloc}\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}"
        request = f"POST /v1/tenants/ci/branches HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode()
        while not stop_event.is_set():
            writer.write(request)
            response_head = (await reader.readuntil(b"\r\n\r\n")).lower()
            await reader.readexactly(int(response_head.partition(b"content-length:")[2].partition(b"\r")[0]))
        writer.close()

    await asyncio.gather(*map(run_connection, range(CONNECTION_COUNT)))


@contextmanager
def limit_disk_reads(cluster: Cluster, mount_directories: list[Path], bytes_per_second: int) -> Iterator[None]:
    is_version_1 = Path("/sys/fs/cgroup/blkio").exists()
    cgroup = Path("/sys/fs/cgroup/blkio" if is_version_1 else "/sys/fs/cgroup") / f"pagefork-known-issue-{os.getpid()}"
    cgroup.mkdir()
    try:
        for node, directory in zip(cluster.list_nodes("storage"), mount_directories, strict=False):
            device = f"{os.major(directory.stat().st_dev)}:{os.minor(directory.stat().st_dev)}"
            if is_version_1:
                (cgroup / "blkio.throttle.read_bps_device").write_text(f"{device} {bytes_per_second}")
            else:
                (cgroup / "io.max").write_text(f"{device} rbps={bytes_per_second}")
            (cgroup / "cgroup.procs").write_text(str(node["pid"]))
        yield
    finally:
        for node in cluster.list_nodes("storage"):
            cluster.kill_node(node)
        cgroup.rmdir()


def run_throwaway_job(cluster: Cluster) -> int:
    """Makes the next flush drop a version. Returns a current LSN of the tenant."""
    while True:
        status, branch = cluster.send_request("POST", "/v1/tenants/ci/branches", {"ttl_seconds": 3600, "empty": True})
        if status == 201:
            break
        time.sleep(0.05)
    cluster.execute_sql("ci", branch["name"], "CREATE TABLE t(value)")
    cluster.send_request("DELETE", f"/v1/tenants/ci/branches/{branch['name']}")
    return branch["timeline_id"]


def main() -> None:
    with start_cluster_on_small_disks(1000) as (cluster, mount_directories):
        token = cluster.call_api("POST", "/v1/tenants", {"name": "ci", "quota": {"branch_ops_per_second": 8000}})["token"]
        cluster.execute_sql("ci", "main", "CREATE TABLE t(value)")
        cluster.call_api("POST", "/v1/tenants/ci/branches", {"name": "garbage"})
        cluster.execute_sql("ci", "garbage", create_insert_statement(GARBAGE_BYTES // 100_000, 100_000))
        time.sleep(FLUSH_WAIT_SECONDS)
        cluster.execute_sql("ci", "main", create_insert_statement(LIVE_BYTES // 100_000, 100_000))

        stop_event = threading.Event()
        threading.Thread(target=lambda: asyncio.run(replace_branches(cluster, token, stop_event)), daemon=True).start()
        start_lsn = run_throwaway_job(cluster)
        time.sleep(FLUSH_WAIT_SECONDS)
        lsns_per_second = (run_throwaway_job(cluster) - start_lsn) / FLUSH_WAIT_SECONDS
        merge_seconds = LSNS_PER_MERGE / lsns_per_second
        print(f"lsns_per_second={lsns_per_second:.0f} merge_seconds={merge_seconds:.0f}", flush=True)
        if IS_CONTROL:
            stop_event.set()

        with limit_disk_reads(cluster, mount_directories, int(LIVE_BYTES / merge_seconds)):
            cluster.call_api("DELETE", "/v1/tenants/ci/branches/garbage?purge=true")
            start_time, is_collected = time.monotonic(), False
            while not is_collected and time.monotonic() - start_time < OBSERVED_MERGE_COUNT * merge_seconds + 60:
                time.sleep(5)
                lsn, physical_bytes = run_throwaway_job(cluster), cluster.call_api("GET", "/v1/tenants/ci/usage")["physical_bytes"]
                is_collected = 0 < physical_bytes < LIVE_BYTES + GARBAGE_BYTES // 2
                free_mebibytes = measure_free_mebibytes(mount_directories)
                print(
                    f"{time.monotonic() - start_time:3.0f} s: lsn={lsn} physical_bytes={physical_bytes} free_mebibytes={free_mebibytes}",
                    flush=True,
                )
            stop_event.set()
        check_promise(
            is_collected,
            f"physical_bytes={physical_bytes} for {LIVE_BYTES} live bytes, {time.monotonic() - start_time:.0f} s after the purge, "
            f"although one merge takes about {merge_seconds:.0f} s",
        )


run_script(main, depends_on_timing=True)
