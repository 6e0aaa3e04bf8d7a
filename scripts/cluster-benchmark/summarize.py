#!/usr/bin/env python3
"""Prints where the branch job's time went, from the output directories of machine.sh.

The output is Markdown, except that its last line is the merged report of `branch-jobs` in JSON.
"""

import argparse
import json
import math
import re
import statistics
import subprocess
import sys
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

Report = dict[str, Any]

# The least CPU time of a job, without packets. See journal/measurements/full-size-427a936c.md.
LIMIT_MS_BY_ENGINE = {"sqlite": 5.0, "postgres": 43.0}
WINDOW_HEADINGS = ["Live forks", "Refused; failed", "p99 first row; commit, ms"]
SHARE_NAMES = ["Node", "Other programs", "Interrupts", "Disk wait", "Stolen", "Idle"]


@dataclass
class Machine:
    host: str
    role: str
    core_count: int
    directory: Path


@dataclass
class Load:
    machine: Machine
    shares: dict[str, float]
    sent_megabytes_per_second: float
    sent_packets_per_second: float

    def get_busy_share(self) -> float:
        return self.shares["Node"] + self.shares["Other programs"] + self.shares["Interrupts"]


def read_machine(directory: Path) -> Machine:
    host, role, core_count = (directory / "machine.txt").read_text().split()
    return Machine(host, role, int(core_count), directory)


def read_samples(machine: Machine, file_name: str) -> list[list[float]]:
    lines = (machine.directory / file_name).read_text().splitlines()
    return [list(map(float, line.split())) for line in lines]


def compute_load(machine: Machine, period: Report) -> Load | None:
    """Returns None if the machine has fewer than two samples in the period."""
    samples = read_samples(machine, "load.txt")
    start_time = period["start_unix_seconds"]
    samples = [it for it in samples if start_time <= it[0] <= start_time + period["seconds"]]
    if len(samples) < 2:
        return None
    # A restart resets the ticks of the node's process.
    columns = zip(*samples, strict=False)
    changes = [sum(max(last - first, 0) for first, last in pairwise(it)) for it in columns]
    seconds, programs, interrupts, disk_wait, stolen, idle, node, *network = changes
    ticks = [node, max(programs - node, 0), interrupts, disk_wait, stolen, idle]
    shares = {name: count / sum(ticks) for name, count in zip(SHARE_NAMES, ticks, strict=True)}
    # The interface that received most. A sum would count a tunnel's packets twice.
    interfaces = [network[index : index + 4] for index in range(0, len(network), 4)]
    _, _, sent_bytes, sent_packets = max(interfaces, default=[0.0] * 4)
    return Load(machine, shares, sent_bytes / seconds / 1e6, sent_packets / seconds)


def read_start_seconds(machine: Machine) -> float | None:
    """Returns the time from the node's last start until it served."""
    log = (machine.directory / "node.log").read_text(errors="replace")
    times = dict(
        it[::-1] for it in re.findall(r"^(\S+) .*: (starting|serving) role=", log, re.MULTILINE)
    )
    if len(times) < 2:
        return None
    start_time, end_time = (datetime.fromisoformat(times[it]) for it in ["starting", "serving"])
    return (end_time - start_time).total_seconds()


def print_table(headings: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    for row in [headings, ["---"] * len(headings), *rows]:
        print("| " + " | ".join(row) + " |")
    print()


def format_phase(name: str, unit: str, values_by_host: dict[str, float]) -> list[str]:
    hosts = sorted(values_by_host, key=values_by_host.__getitem__)
    ranks = [math.ceil(len(hosts) * share) for share in (0.5, 0.9, 1)]
    return [name, *(f"{values_by_host[hosts[it - 1]]:.1f} {unit}" for it in ranks), hosts[-1]]


def print_phases(phases: list[tuple[str, str, dict[str, float]]]) -> None:
    rows = [format_phase(name, unit, values) for name, unit, values in phases if values]
    print_table(["Phase", "Half done", "90%", "Last", "The last machine"], rows)


def format_stages(stage_ms: dict[str, float]) -> str:
    stages = sorted(stage_ms.items(), key=lambda item: -item[1])
    total_ms = sum(stage_ms.values())
    return ", ".join(f"{name} {ms:.2f}" for name, ms in stages if ms >= total_ms / 50)


def compute_job_rate(period: Report) -> float:
    """Returns the arrivals a second that succeeded. One slow job lowers `jobs_per_second` instead."""
    offered_rate: float = period.get("rate") or period["offered_rate"]
    failed_count: int = period["failed_jobs"]
    seconds: float = period["seconds"]
    return max(offered_rate - failed_count / seconds, 1)


def print_rate(period: Report, loads: list[Load], limit_ms: float) -> None:
    rate = compute_job_rate(period)
    servers = [load for load in loads if load.machine.role != "generator"]
    cores = sum(load.machine.core_count * (1 - load.shares["Stolen"]) for load in servers)
    busy_cores = sum(load.machine.core_count * load.get_busy_share() for load in servers)
    print(
        f"{rate:.0f} jobs/s succeeded on {len(servers)} machines, "
        f"at {1000 * busy_cores / rate:.1f} ms of CPU a job. "
        f"The limit is {1000 * cores / limit_ms:.0f} jobs/s: "
        f"{limit_ms:g} ms a job on the {cores:.0f} cores that the hosts left. "
        f"{period['failed_jobs']} jobs failed, of which {period['refused_jobs']} were refused. "
        f"The p99 was {period['first_row_p99_ms']:.0f} ms to the first row, "
        f"{period['commit_p99_ms']:.0f} for a commit and {period['page_read_p99_ms']} for a page "
        f"read. A job made {period['page_reads'] / (rate * period['seconds']):.1f} of those.\n"
    )


def print_requests(period: Report) -> None:
    rows = [
        [kind, str(classes["all"]["requests"])]
        + [
            f"{classes[name]['mean_ms']:.1f}: {format_stages(classes[name]['stage_ms'])}"
            for name in ["typical", "slowest"]
        ]
        for kind, classes in period["stages"].items()
    ]
    print_table(["Request", "Count", "Typical, ms", "Slowest 1%, ms"], rows)


def format_mean_shares(loads: Sequence[Load]) -> list[str]:
    return [f"{statistics.mean(it.shares[name] for it in loads):.0%}" for name in SHARE_NAMES]


def print_roles(period: Report, loads: list[Load]) -> None:
    rate, rows = compute_job_rate(period), []
    for role in sorted({load.machine.role for load in loads}):
        members = sorted((it for it in loads if it.machine.role == role), key=Load.get_busy_share)
        busy_shares = [members[it].get_busy_share() for it in (0, len(members) // 2, -1)]
        node_cores = sum(load.shares["Node"] * load.machine.core_count for load in members)
        rows.append(
            [f"{len(members)} {role}", *format_mean_shares(members)]
            + [", ".join(f"{share:.0%}" for share in busy_shares), members[-1].machine.host]
            + [f"{1000 * node_cores / rate:.1f}"]
            + [f"{sum(load.sent_packets_per_second for load in members) / rate:.0f}"]
            + [f"{max(load.sent_megabytes_per_second for load in members):.0f}"]
        )
    headings = ["Machines", *SHARE_NAMES, "Least, median and most busy", "The busiest"]
    print_table([*headings, "Node ms a job", "Packets sent a job", "Most MB/s sent"], rows)


def print_query_tail(nodes: dict[str, Report], loads: list[Load]) -> None:
    """Shows whether the last machines were slower, had more work, or waited for others."""
    members = [load for load in loads if load.machine.host in nodes]
    members.sort(key=lambda load: nodes[load.machine.host]["mean_ms"])
    tail_start, rows = len(members) - math.ceil(len(members) / 10), []
    for name, group in [("Up to 90%", members[:tail_start]), ("The last", members[tail_start:])]:
        if not group:
            continue
        reports = [nodes[load.machine.host] for load in group]
        stage_ms = {
            stage: statistics.mean(report["stage_ms"].get(stage, 0) for report in reports)
            for stage in {stage for report in reports for stage in report["stage_ms"]}
        }
        request_count = statistics.mean(report["requests"] for report in reports)
        rows.append(
            [name, f"{request_count:.0f}", *format_mean_shares(group), format_stages(stage_ms)]
        )
    print_table(["Query machines", "Requests each", *SHARE_NAMES, "Mean request, ms"], rows)


def print_space(machines: list[Machine]) -> None:
    """A disk's use is its growth since the node's start."""
    rows = []
    for role in sorted({machine.role for machine in machines}):
        series = [read_samples(it, "space.txt") for it in machines if it.role == role]
        used = sorted(max(it[1] for it in samples) - samples[0][1] for samples in series)
        least_free = [min(it[column] for samples in series for it in samples) for column in (2, 3)]
        kibibytes = [used[0], used[len(used) // 2], used[-1], sum(used), *least_free]
        rows.append([f"{len(series)} {role}", *(f"{it * 1024 / 1e9:.1f}" for it in kibibytes)])
    headings = ["Peak disk use, GB", "Least", "Median", "Most", "Sum"]
    print_table([*headings, "Least free disk", "Least free memory"], rows)


def format_window(window: Report) -> list[str]:
    return [
        str(window["live_branches"]),
        f"{window['refused_jobs']}; {window['failures']}",
        f"{window['first_row_p99_ms']:.0f}; {window['commit_p99_ms']:.0f}",
    ]


def print_windows(report: Report) -> None:
    rows = [
        [str(index), *format_window(window), str(window["page_read_p99_ms"])]
        for index, window in enumerate(report["windows"])
    ]
    print_table(["Window", *WINDOW_HEADINGS, "p99 page read, ms"], rows)
    print_failures(report)


def print_failures(report: Report) -> None:
    counts = sorted(report["failure_messages"].items(), key=lambda item: -item[1])
    if counts:
        print_table(["Failures", "Message"], [[str(count), text] for text, count in counts])


def print_period(period: Report, machines: list[Machine], limit_ms: float) -> None:
    print(f"## {period.get('rate') or period['offered_rate']:.0f} jobs/s offered\n")
    loads = [load for machine in machines if (load := compute_load(machine, period))]
    nodes = {urlsplit(url).hostname: means for url, means in period["query_nodes"].items()}
    print_rate(period, loads, limit_ms)
    mean_ms_by_host = {host: means["mean_ms"] for host, means in nodes.items()}
    print_phases([("A query node's mean request", "ms", mean_ms_by_host)])
    print_requests(period)
    print_roles(period, loads)
    print_query_tail(nodes, loads)


def print_setup(machines: list[Machine], load_name: str, load_seconds: dict[str, float]) -> None:
    start_seconds = {
        machine.host: seconds
        for machine in machines
        if machine.role != "generator" and (seconds := read_start_seconds(machine)) is not None
    }
    print("## Setup\n")
    print_phases([("A node's last start", "s", start_seconds), (load_name, "s", load_seconds)])
    print_space(machines)


def format_cluster_window(report: Report, index: int, restart_times: list[float]) -> list[str]:
    window = report["groups"]["sqlite"]["windows"][index]
    start_time, end_time = (window["start_unix_seconds"] + it for it in (0, window["seconds"]))
    earlier = [it for it in report["cluster_samples"] if it["unix_seconds"] < end_time]
    samples = earlier[sum(it["unix_seconds"] < start_time for it in earlier) - 1 :]
    first, last, load = samples[0], samples[-1], report["bulk_load"] or {"data_bytes": 0, "rows": 1}
    loaded_bytes = (last["loaded_rows"] - first["loaded_rows"]) * load["data_bytes"] / load["rows"]
    probe = window["latencies"].get("probe_read", {"p50_ms": math.nan, "p99_ms": math.nan})
    return [
        str(index),
        f"{loaded_bytes / 1e6 / max(last['unix_seconds'] - first['unix_seconds'], 1):.0f}",
        str(sum(start_time <= time < end_time for time in restart_times)),
        str(max(it["unreachable_nodes"] + it["lost_nodes"] for it in samples)),
        str(max(it["degraded_segments"] for it in samples)),
        f"{last['storage_disk_bytes'] / 1e9:.1f}",
        f"{probe['p50_ms']:.1f}; {probe['p99_ms']:.1f}",
        str(window["page_read_p99_ms"]),
    ]


def print_production(report: Report, machines: list[Machine]) -> None:
    groups = report["groups"]
    print_setup(
        machines, "A group's load", {name: it["load_seconds"] for name, it in groups.items()}
    )
    for field in ["wrong_answers", "load_retries", "bulk_load", "bulk_load_error", "node_loss"]:
        print(f"- `{field}`: {report[field]}")
    restart_paths = [machine.directory / "restart.txt" for machine in machines]
    restart_times = [float(path.read_text()) for path in restart_paths if path.exists()]
    indexes = range(len(groups["sqlite"]["windows"]))
    print("\n## The cluster\n")
    print_table(
        ["Window", "Load, MB/s", "Restarts", "Nodes down", "Degraded segments", "Stored GB"]
        + ["Quiet page read p50; p99, ms", "p99 of all page reads, ms"],
        [format_cluster_window(report, index, restart_times) for index in indexes],
    )
    for name, group in groups.items():
        print(f"## {name}: {group['tenants']} tenants, {group['data_bytes'] / 1e9:.1f} GB\n")
        rows = [[str(index), *format_window(group["windows"][index])] for index in indexes]
        print_table(["Window", *WINDOW_HEADINGS], rows)
        print_failures(group)
    # The stages and page reads of each group cover the whole cluster.
    counted_fields = ["offered_rate", "failed_jobs", "refused_jobs"]
    totals = {field: sum(it[field] for it in groups.values()) for field in counted_fields}
    limit_ms = sum(LIMIT_MS_BY_ENGINE[it["engine"]] * it["offered_rate"] for it in groups.values())
    print_period(groups["sqlite"] | totals, machines, limit_ms / totals["offered_rate"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("output_directories", nargs="+", type=Path)
    parser.add_argument(
        "--limit-ms",
        type=float,
        help=f"the least CPU time of a job, with its packets (default: {LIMIT_MS_BY_ENGINE})",
    )
    arguments = parser.parse_args()
    machines = list(map(read_machine, arguments.output_directories))
    for path in (machine.directory / "production.json" for machine in machines):
        if path.exists():
            print_production(json.loads(path.read_text()), machines)
            return
    shard_paths = {
        it.host: it.directory / "shard.json" for it in machines if it.role == "generator"
    }
    command = [arguments.binary, "bench", "merge", *shard_paths.values()]
    merge = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    if merge.stdout:
        report = json.loads(merge.stdout)
        load_seconds = {
            host: json.loads(path.read_text())["load_seconds"] for host, path in shard_paths.items()
        }
        print_setup(machines, "A shard's load", load_seconds)
        limit_ms = arguments.limit_ms or LIMIT_MS_BY_ENGINE[report["engine"]]
        for period in [*report["trials"], report]:
            print_period(period, machines, limit_ms)
        print_windows(report)
        print(merge.stdout, end="")
    sys.exit(merge.returncode)


if __name__ == "__main__":
    main()
