"""Reduces the JSON reports of `pagefork bench` to tables, whose first row names the columns."""

from statistics import median
from typing import Any

Report = dict[str, Any]
Table = list[list[Any]]

# The columns that a trial and the final measurement of `branch-jobs` both have.
JOB_COLUMNS = [
    "seconds",
    "jobs_per_second",
    "refused_jobs",
    "failed_jobs",
    "first_row_p99_ms",
    "commit_p99_ms",
    "page_read_p99_ms",
]


def tabulate_branch_jobs(report: Report) -> Table:
    """The last row is the final measurement. The trials before it have only JOB_COLUMNS."""
    query_memory_bytes = report["roles"].get("query", {}).get("peak_memory_bytes", 0)
    details = {
        "jobs_per_core_second": report["jobs_per_core_second"],
        "first_row_p50_ms": report["latencies"]["first_row"]["p50_ms"],
        "node_gibibytes": report["peak_memory_bytes"] / 2**30,
        "query_node_gibibytes": query_memory_bytes / 2**30,
        "instance_gibibytes": report["instance_memory_bytes"] / 2**30,
    }
    return [
        ["rate", *JOB_COLUMNS, *details],
        *([trial[column] for column in ["rate", *JOB_COLUMNS]] for trial in report["trials"]),
        [report["offered_rate"], *(report[column] for column in JOB_COLUMNS), *details.values()],
    ]


def tabulate_pgbench(report: Report) -> Table:
    """A script's row has the median transactions per second of each system."""
    systems = report["systems"]
    table: Table = [["figure", *systems]]
    for script in systems["pagefork"]["runs"]:
        runs = [system["runs"][script] for system in systems.values()]
        table.append([script, *(median(run["transactions_per_second"]) for run in runs)])
    for figure in ["load_megabytes_per_second", "fork_scan_rows_per_second"]:
        table.append([figure, *(system[figure] for system in systems.values())])
    return table


def tabulate_test_suite(report: Report) -> Table:
    """A suite's row has the median seconds of each system."""
    systems = ["local", "pinned_forks", "forks"]
    table: Table = [["suite", "passed_tests", *systems]]
    for name, suite in report["suites"].items():
        seconds = [median(suite["seconds"][system]) for system in systems]
        table.append([name, suite["passed_tests"], *seconds])
    return table


def tabulate_sql(report: Report) -> Table:
    databases = [report["pagefork"], report["local_file"]]
    table: Table = [["figure", "pagefork", "local_file"]]
    for figure, value in report["pagefork"].items():
        if isinstance(value, dict):
            table.append([f"{figure}_p50_ms", *(it[figure]["p50_ms"] for it in databases)])
        else:
            table.append([figure, *(it[figure] for it in databases)])
    return [*table, ["bare_append_p50_ms", report["bare_append"]["p50_ms"], None]]


def tabulate_targets(report: Report) -> Table:
    columns = ["name", "value", "met"]
    return [columns, *([target[column] for column in columns] for target in report["targets"])]


def tabulate_depth(report: Report) -> Table:
    table: Table = [["case", "cold_p99_ms", "warm_p99_ms", "disk_reads_per_page"]]
    for name, case in report["cases"].items():
        if "_depth_" in name:
            cold, warm = case["cold"], case["warm"]
            table.append([name, cold["p99_ms"], warm["p99_ms"], cold["disk_reads_per_page"]])
    return table


def tabulate_hot_branch(report: Report) -> Table:
    columns = ["query_nodes", "clients", "commits_per_second", "p99_ms"]
    return [columns, *([phase[column] for column in columns] for phase in report["phases"])]


def tabulate_failover(report: Report) -> Table:
    columns = ["fault", "errors", "max_commit_gap_ms"]
    table: Table = [[*columns, "worst_second_page_read_p99_ms", "worst_second_commit_p99_ms"]]
    for fault in report["faults"]:
        page_read_ms = max(filter(None, fault["page_read_p99_ms"]), default=None)
        commit_ms = max(fault["commit_p99_ms"])
        table.append([*(fault[column] for column in columns), page_read_ms, commit_ms])
    return table


def tabulate_noisy_neighbor(report: Report) -> Table:
    latency_columns = ["page_read_p99_ms", "worst_tenant_p99_ms", "page_request_p99_ms"]
    table: Table = [["phase", *latency_columns, "errors", "quota_percent"]]
    for phase in report["phases"]:
        quiet = phase["quiet"]
        quota_percent = [
            round(100 * noise["used_per_second"] / report["capacities"][resource]["quota"])
            for resource, noise in phase["noise"].items()
        ]
        latencies = [
            quiet["page_read"]["p99_ms"],
            quiet["worst_tenant_p99_ms"],
            quiet["page_request"]["p99_ms"],
        ]
        table.append([phase["phase"], *latencies, quiet["errors"], quota_percent])
    return table
