"""Shared code of the load scripts: limits on CPU and bandwidth, and access to the nodes' state."""

import os
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

THROTTLE_INTERVAL_SECONDS = 0.002
THROTTLE_BURST_SECONDS = 0.1
FIRST_GROUP_ID = 51_000


def get_cpu_seconds(pid: int) -> float:
    """Reads the CPU-time clock of the process, whose ID is what clock_getcpuclockid returns on Linux."""
    return time.clock_gettime((~pid << 3) | 2)


def count_descriptors(pid: int) -> int:
    return len(os.listdir(f"/proc/{pid}/fd"))


@contextmanager
def limit_cpu(pids: list[int], core_fraction: float) -> Iterator[None]:
    """Limits each process to core_fraction of one core with SIGSTOP and SIGCONT, like a CPU quota with a period of 100 ms."""
    stop_event = threading.Event()

    def enforce_limit() -> None:
        allowed_seconds = {pid: get_cpu_seconds(pid) for pid in pids}
        stopped_pids, previous_time = set(), time.monotonic()
        while not stop_event.wait(THROTTLE_INTERVAL_SECONDS):
            elapsed_seconds = time.monotonic() - previous_time
            previous_time += elapsed_seconds
            for pid in pids:
                with suppress(OSError):
                    used_seconds = get_cpu_seconds(pid)
                    allowed_seconds[pid] = min(
                        allowed_seconds[pid] + elapsed_seconds * core_fraction, used_seconds + THROTTLE_BURST_SECONDS * core_fraction
                    )
                    if (used_seconds > allowed_seconds[pid]) != (pid in stopped_pids):
                        os.kill(pid, signal.SIGCONT if pid in stopped_pids else signal.SIGSTOP)
                        stopped_pids ^= {pid}
        for pid in stopped_pids:
            with suppress(OSError):
                os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=enforce_limit, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def create_insert_statement(megabytes: float, value: str = "randomblob(3900)") -> str:
    """Returns a statement that inserts rows of one page each into the table t."""
    return f"WITH RECURSIVE s(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM s WHERE x < {int(megabytes * 250)}) INSERT INTO t(b) SELECT {value} FROM s"
