#!/usr/bin/env python3
"""Draws the plots of docs/reference/performance.md. Needs Matplotlib.

DIRECTORY has suite.jsonl, which is the output of run_suite.py, and machines.csv, which has one row
for each size of a cluster. The SVG files are written beside them.
"""

import argparse
import csv
import json
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter, StrMethodFormatter

Row = dict[str, Any]

LATENCY_LIMIT_MS = 20
POSTGRES_FIRST_ROW_LIMIT_MS = 250
BLUE, ORANGE, GREEN = "#0072b2", "#d55e00", "#009e73"
REFERENCE_LINE_STYLE: dict[str, Any] = {"color": "#666666", "linestyle": "--", "linewidth": 1}
NUMBER_FORMAT = StrMethodFormatter("{x:,g}")


def read_job_rows(suite_path: Path, name: str) -> list[Row]:
    """Returns the rows of the benchmark `name`. The last one is its full-length measurement."""
    results = {it["name"]: it for it in map(json.loads, suite_path.read_text().splitlines())}
    return [dict(zip(results[name]["columns"], row, strict=False)) for row in results[name]["rows"]]


def format_axes(axes: Axes, title: str, x_label: str, y_label: str) -> None:
    axes.set(title=title, xlabel=x_label, ylabel=y_label)
    axes.set_xlim(left=0)
    axes.xaxis.set_major_formatter(NUMBER_FORMAT)
    axes.yaxis.set_major_formatter(NUMBER_FORMAT)
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(color="#e6e6e6")


def save_figure(figure: Figure, path: Path) -> None:
    figure.legend(loc="outside right center", frameon=False)
    figure.savefig(path, metadata={"Date": None, "Creator": None})


def draw_latency_plot(rows: list[Row], title: str, limits_ms: list[int], path: Path) -> None:
    figure = Figure(figsize=(7.5, 3.4), layout="constrained")
    axes = figure.subplots()
    *trials, full_run = rows
    trials.sort(key=lambda trial: trial["rate"])
    for column, label, color in [
        ("first_row_p99_ms", "First row", BLUE),
        ("commit_p99_ms", "Commit", ORANGE),
        ("page_read_p99_ms", "Page read", GREEN),
    ]:
        rates, latencies = [it["rate"] for it in trials], [it[column] for it in trials]
        axes.plot(rates, latencies, marker="o", markersize=4, color=color, label=label)
        axes.plot(full_run["rate"], full_run[column], "D", color=color, fillstyle="none")
    axes.plot([], [], "kD", fillstyle="none", label=f"Run of {full_run['seconds']:g} s")
    for limit_ms in limits_ms:
        axes.axhline(limit_ms, **REFERENCE_LINE_STYLE)
        label = f"{limit_ms} ms limit"
        axes.annotate(label, (0, limit_ms), (4, 3), textcoords="offset points", color="#666666")
    axes.set_yscale("log")
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_minor_formatter(NullFormatter())
    format_axes(axes, title, "Offered jobs per second", "p99 latency (ms, logarithmic)")
    save_figure(figure, path)


def draw_machine_plot(rows: list[Row], path: Path) -> None:
    figure = Figure(figsize=(7.5, 4.2), layout="constrained")
    axes = figure.subplots()
    machine_counts = [int(row["machines"]) for row in rows]
    for column, label, color, label_offset in [
        ("highest_jobs_per_second", "Highest measured", ORANGE, (-4, 5)),
        ("jobs_per_second_within_limits", "Within the\nlatency limits", BLUE, (24, -7)),
    ]:
        rates = [int(row[column]) for row in rows]
        axes.plot(machine_counts, rates, marker="o", markersize=4, color=color, label=label)
        for point in zip(machine_counts, rates, strict=True):
            text = f"{point[1]:,}"
            axes.annotate(text, point, label_offset, textcoords="offset points", ha="right")
    axes.margins(0.1)
    axes.set_xticks([0, *machine_counts])
    axes.set_ylim(bottom=0)
    format_axes(axes, "The SQLite branch job", "Machines", "Verified jobs per second")
    save_figure(figure, path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    directory = parser.parse_args().directory
    # Text stays text, and the element IDs are the same in every run.
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "pagefork"})
    for engine, title, limits_ms in [
        ("sqlite", "The SQLite branch job", [LATENCY_LIMIT_MS]),
        ("postgres", "The PostgreSQL branch job", [LATENCY_LIMIT_MS, POSTGRES_FIRST_ROW_LIMIT_MS]),
    ]:
        rows = read_job_rows(directory / "suite.jsonl", f"{engine}-job")
        draw_latency_plot(rows, title, limits_ms, directory / f"{engine}-latency.svg")
    machine_rows = list(csv.DictReader((directory / "machines.csv").read_text().splitlines()))
    draw_machine_plot(machine_rows, directory / "machines.svg")


if __name__ == "__main__":
    main()
