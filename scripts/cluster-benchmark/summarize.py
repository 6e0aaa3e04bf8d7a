#!/usr/bin/env python3
"""Usage: summarize.py BINARY OUTPUT_DIRECTORY...

Reads the output directories of machine.sh. For each trial and the measurement, prints the rate per machine and the
load of each role. The last line is the merged report in JSON.
"""

import json
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

COLUMNS = ["busy %", "stolen %", "node %", "MB/s in", "packets/s in", "MB/s out", "packets/s out"]


def compute_load(directory, start_time, end_time):
    """Returns the values of COLUMNS, or None if the machine has fewer than two samples in the interval."""
    samples = [list(map(float, line.split())) for line in (directory / "load.txt").read_text().splitlines()]
    samples = [sample for sample in samples if start_time <= sample[0] <= end_time]
    if len(samples) < 2:
        return None
    seconds, busy, stolen, total, process, *network = (last - first for first, last in zip(samples[0], samples[-1]))
    # The ticks of a restarted node begin at zero.
    shares = [100 * ticks / total for ticks in (busy, stolen, process if process >= 0 else samples[-1][4])]
    # The interface that received most. A sum would count a tunnel's packets twice.
    counts = max((network[index : index + 4] for index in range(0, len(network), 4)), default=[0] * 4)
    return shares + [count / seconds / unit for count, unit in zip(counts, (1e6, 1, 1e6, 1))]


def print_period(period, machines_by_role):
    # The report's own rate divides by the time until the slowest job ended, which distorts a short trial.
    rate = period["verified_jobs"] / period["seconds"]
    machine_count = sum(len(machines) for role, machines in machines_by_role.items() if role != "generator")
    print(
        f"{period.get('rate') or period['offered_rate']:.0f} jobs/s offered, {rate:.0f} verified "
        f"({period['jobs_per_second']:.0f} until the slowest ended), "
        f"{rate / machine_count:.1f} for each of {machine_count} machines; "
        f"{period['failed_jobs']} failed, of which {period['refused_jobs']} refused; "
        f"p99 first row {period['first_row_p99_ms']:.0f} ms, commit {period['commit_p99_ms']:.0f}, "
        f"page read {period['page_read_p99_ms']}; {period['page_reads'] / max(rate * period['seconds'], 1):.1f} page reads a job"
    )
    print(f"  {'median, maximum':15}" + "".join(f"{column:>15}" for column in COLUMNS) + "  node ms/job  busiest")
    start_time = period["start_unix_seconds"]
    for role, machines in sorted(machines_by_role.items()):
        loads, node_cores = {}, 0
        for host, core_count, directory in machines:
            if load := compute_load(directory, start_time, start_time + period["seconds"]):
                loads[host] = load
                node_cores += load[COLUMNS.index("node %")] / 100 * core_count
        cells = (f"{statistics.median(values):.0f}, {max(values):.0f}" for values in zip(*loads.values()))
        print(
            f"  {len(loads):4} {role:10}" + "".join(f"{cell:>15}" for cell in cells),
            f"{1000 * node_cores / max(rate, 1):12.1f} ",
            max(loads, key=loads.get, default=""),
        )


def main():
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    machines_by_role = defaultdict(list)
    for directory in map(Path, sys.argv[2:]):
        host, role, core_count = (directory / "machine.txt").read_text().split()
        machines_by_role[role].append((host, int(core_count), directory))
    shard_paths = [directory / "shard.json" for _, _, directory in machines_by_role["generator"]]
    merge = subprocess.run([sys.argv[1], "bench", "merge", *shard_paths], stdout=subprocess.PIPE, text=True)
    if merge.stdout:
        report = json.loads(merge.stdout)
        for period in [*report["trials"], report]:
            print_period(period, machines_by_role)
        print(merge.stdout, end="")
    sys.exit(merge.returncode)


if __name__ == "__main__":
    main()
