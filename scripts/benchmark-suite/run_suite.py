#!/usr/bin/env python3
"""Runs the benchmarks of docs/reference/performance.md, and prints one line of JSON for each.

The full suite needs 32 idle cores, 128 GiB of memory, 80 GB of disk, root and PostgreSQL 15.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tables import (
    Report,
    Table,
    tabulate_branch_jobs,
    tabulate_depth,
    tabulate_failover,
    tabulate_hot_branch,
    tabulate_noisy_neighbor,
    tabulate_pgbench,
    tabulate_sql,
    tabulate_targets,
    tabulate_test_suite,
)

POSTGRES = "--engine postgres --postgres-version 15"
SMALL_DATA = "--tenants 4 --data-megabytes 20 --lifetime-scale 0.2"
SMALL_JOBS = f"{SMALL_DATA} --warm-up 1 --duration 3"
SHORT_NOISE = "--phase-seconds 12 --calibration-seconds 4"
SMALL_NOISE = (
    "--quiet-tenants 20 --quiet-read-rate 100 --quiet-sql-rate 10 --phase-seconds 2 "
    "--calibration-seconds 2 --connections 4 --load-megabytes 50 --scan-megabytes 50 "
    "--storage-cores 0 --phases none,scan-flood"
)
# The load generator refuses the arrivals above --max-active-jobs, so a baseline runs saturated.
SATURATED = "--request-timeout 120 --lifetime-scale 0.5 --warm-up 5 --duration 25"


@dataclass(frozen=True)
class Benchmark:
    """`arguments` follow `pagefork bench`. With --small, `size` is replaced by `small_size`."""

    arguments: str
    size: str
    small_size: str
    tabulate: Callable[[Report], Table]


BENCHMARKS = {
    "sqlite-job": Benchmark(
        "branch-jobs --follow-urls",
        "--trial-rates 500,1000,1500,2000,2500 --trial-duration 10 --warm-up 30 --rate 1500",
        f"{SMALL_JOBS} --rate 20",
        tabulate_branch_jobs,
    ),
    "postgres-job": Benchmark(
        f"branch-jobs {POSTGRES} --follow-urls",
        "--trial-rates 60,120,180,240 --trial-duration 15 --warm-up 30 --rate 130",
        f"{SMALL_JOBS} --depth 2 --rate 4",
        tabulate_branch_jobs,
    ),
    "file-copy": Benchmark(
        "branch-jobs --backend copy --max-active-jobs 6 --max-copied-megabytes 40000",
        f"{SATURATED} --rate 50",
        f"{SMALL_JOBS} --rate 20",
        tabulate_branch_jobs,
    ),
    "template": Benchmark(
        f"branch-jobs {POSTGRES} --backend template --max-active-jobs 6",
        f"{SATURATED} --rate 50",
        f"{SMALL_JOBS} --rate 4",
        tabulate_branch_jobs,
    ),
    "pgbench": Benchmark(
        f"sql {POSTGRES}",
        "--scale 20 --run-seconds 2 --rounds 1",
        "--scale 1 --run-seconds 1 --rounds 1 --clients 2",
        tabulate_pgbench,
    ),
    "test-suite": Benchmark(
        "test-suite --postgres-version 15 --rounds 1", "", "--suites django", tabulate_test_suite
    ),
    "sql": Benchmark("sql", "", "--data-megabytes 100 --requests 100", tabulate_sql),
    "fork": Benchmark(
        "fork",
        "",
        "--large-parent-megabytes 10 --latency-forks 100 --throughput-forks 1000 "
        "--idle-branches 1000",
        tabulate_targets,
    ),
    "depth": Benchmark(
        "depth",
        "--siblings 1000 --commits 1000 --deleting-chain-length 100",
        "--siblings 10 --commits 100 --deleting-chain-length 10 --root-megabytes 10 --rounds 2",
        tabulate_depth,
    ),
    "hot-branch": Benchmark(
        "hot-branch --query-nodes 8 --transports http",
        "--clients 1,16,256 --duration 3",
        "--clients 2 --duration 1",
        tabulate_hot_branch,
    ),
    "failover": Benchmark(
        "failover --faults kill-storage,kill-log-leader,kill-controller",
        "--rate 750 --tenants 200 --data-megabytes 2000 --fault-seconds 5 --lifetime-scale 0.3",
        f"{SMALL_DATA} --rate 10 --fault-seconds 2",
        tabulate_failover,
    ),
    "sqlite-noise": Benchmark("noisy-neighbor", SHORT_NOISE, SMALL_NOISE, tabulate_noisy_neighbor),
    "postgres-noise": Benchmark(
        "noisy-neighbor --noisy-engine postgres", SHORT_NOISE, SMALL_NOISE, tabulate_noisy_neighbor
    ),
}


def read_stolen_seconds() -> float:
    """Returns the time for which all CPUs together have waited for their hypervisor."""
    stolen_ticks = Path("/proc/stat").read_text().split()[8]
    return int(stolen_ticks) / os.sysconf("SC_CLK_TCK")


def round_figure(value: Any) -> Any:
    """Rounds a float to three significant digits, or to an integer from 100 on."""
    if not isinstance(value, float):
        return value
    return round(value) if abs(value) >= 100 else float(f"{value:.3g}")


def run_benchmark(binary: Path, name: str, is_small: bool, report_directory: Path) -> Report:
    """Raises CalledProcessError if the benchmark fails, which includes any wrong answer."""
    benchmark = BENCHMARKS[name]
    arguments = f"{benchmark.arguments} {benchmark.small_size if is_small else benchmark.size}"
    start_time, stolen_seconds_at_start = time.monotonic(), read_stolen_seconds()
    command = [str(binary), "bench", *arguments.split()]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    (report_directory / f"{name}.json").write_text(output)
    columns, *rows = benchmark.tabulate(json.loads(output.splitlines()[-1]))
    return {
        "name": name,
        "command": f"pagefork bench {arguments.strip()}",
        "seconds": round(time.monotonic() - start_time),
        "stolen_seconds": round(read_stolen_seconds() - stolen_seconds_at_start),
        "columns": columns,
        "rows": [[round_figure(value) for value in row] for row in rows],
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the pagefork executable")
    parser.add_argument("names", nargs="*", help=f"default: {' '.join(BENCHMARKS)}")
    parser.add_argument("--small", action="store_true", help="rehearse with little data and load")
    parser.add_argument(
        "--report-directory",
        type=Path,
        default=Path("target/benchmark-suite"),
        help="receives each benchmark's complete report (default: %(default)s)",
    )
    options = parser.parse_args()
    if unknown_names := sorted(set(options.names) - set(BENCHMARKS)):
        parser.error(f"unknown benchmarks {unknown_names}; the names are {list(BENCHMARKS)}")
    options.report_directory.mkdir(parents=True, exist_ok=True)
    exit_status = 0
    for name in options.names or BENCHMARKS:
        try:
            result = run_benchmark(options.binary, name, options.small, options.report_directory)
        except subprocess.CalledProcessError as error:
            print(f"error: {name} exited with status {error.returncode}", file=sys.stderr)
            exit_status = 1
        else:
            print(json.dumps(result, separators=(",", ":")), flush=True)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
