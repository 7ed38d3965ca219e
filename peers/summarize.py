#!/usr/bin/env python3
"""Writes comparison.md and comparison.svg from the results that compare.sh left in a directory."""

import argparse
import json
import statistics
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

LATENCY_LIMIT_MS = 50
SYSTEM_NAMES = {"ruvo": "Ruvo", "valkey": "Valkey", "postgres": "PostgreSQL", "nats": "NATS"}
RATE = "Operations/s"
EFFICIENCY = "Operations per CPU-second"
DRAIN_TIME = "Milliseconds to receive and trim a backlog"
MEASURES = (RATE, EFFICIENCY, DRAIN_TIME)
DRAIN_KEY = "receive_and_trim_ms"

Record = dict[str, Any]


@dataclass
class SystemResults:
    """All runs of one system."""

    # By measure, one value per run.
    values: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    # The offered rate and the delivery p99 in milliseconds of each load step.
    latency_points: list[tuple[float, float]] = field(default_factory=list)

    def add_ruvo_report(self, report: Record) -> None:
        """Adds the report of `ruvo bench`."""
        self.values[DRAIN_TIME] += [1000 * backlog["max_drain_s"] for backlog in report["backlogs"]]
        if capacity := report.get("capacity"):
            self.values[RATE].append(report["operations_per_s"])
            self.values[EFFICIENCY].append(report["operations_per_cpu_s"])
            self.latency_points += [(step["rate"], step["delivery_p99_ms"]) for step in capacity["steps"]]

    def add_peer_records(self, records: list[Record]) -> None:
        """Adds one run of the peer driver. A run without a passing load step counts as 0."""
        self.values[DRAIN_TIME] += [record[DRAIN_KEY] for record in records if DRAIN_KEY in record]
        if steps := [record for record in records if "passed" in record]:
            passing_steps = [step for step in steps if step["passed"]]
            self.values[RATE].append(passing_steps[-1]["ops_per_second"] if passing_steps else 0)
            self.values[EFFICIENCY].append(passing_steps[-1]["ops_per_cpu_second"] if passing_steps else 0)
            points = [(step["offered_ops_per_second"], step["deliver_p50_p99_ms"][1]) for step in steps]
            self.latency_points += [point for point in points if point[1] is not None]


def read_results(directory: Path) -> Iterator[tuple[str, SystemResults]]:
    """Yields the display name and the results of each system that has files in `directory`."""
    for system, name in SYSTEM_NAMES.items():
        results = SystemResults()
        paths = sorted(directory.glob(f"{system}-*.jsonl"))
        for path in paths:
            records = [json.loads(line) for line in path.read_text().splitlines()]
            if not records or "error" in records[0]:
                raise SystemExit(f"{path} is from a failed run")
            if system == "ruvo":
                results.add_ruvo_report(records[0])
            else:
                results.add_peer_records(records)
        if paths:
            yield name, results


def format_table(systems: dict[str, SystemResults]) -> str:
    """Returns a Markdown table with the value of every run."""
    rows = [["System", *MEASURES], ["---"] * (1 + len(MEASURES))]
    for name, results in systems.items():
        rows.append([name, *("; ".join(f"{value:,.0f}" for value in results.values[key]) for key in MEASURES)])
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


def plot_latencies(axes: Axes, systems: dict[str, SystemResults]) -> None:
    """Draws the delivery p99 of every load step."""
    for index, (name, results) in enumerate(systems.items()):
        if results.latency_points:
            rates, latencies = zip(*results.latency_points, strict=True)
            axes.scatter(rates, latencies, label=name, color=f"C{index}", s=16)
    axes.axhline(LATENCY_LIMIT_MS, color="gray", linestyle="--", label=f"{LATENCY_LIMIT_MS} ms limit")
    axes.set(title="Delivery p99, ms", xlabel="Offered operations/s", yscale="log")
    axes.legend()


def plot_measure(axes: Axes, systems: dict[str, SystemResults], measure: str) -> None:
    """Draws the median as a bar, and each run as a point."""
    for index, (name, results) in enumerate(systems.items()):
        if values := results.values[measure]:
            median = statistics.median(values)
            label = f"{name}\n{median:,.0f}"
            axes.bar(label, median, color=f"C{index}")
            axes.scatter([label] * len(values), values, color="black", s=10)
    axes.set_title(measure)


def main() -> None:
    """Prints the table, and writes both files."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory: Path = parser.parse_args().directory
    systems = dict(read_results(directory))
    if not systems:
        raise SystemExit(f"{directory} contains no results")

    table = format_table(systems)
    if failed_names := sorted(path.stem for path in directory.glob("*.failed")):
        table += f"\nFailed runs, which the table omits: {', '.join(failed_names)}\n"
    (directory / "comparison.md").write_text(table)
    print(table, end="")
    figure = Figure(figsize=(10, 7), layout="constrained")
    plot_latencies(figure.add_subplot(2, 2, 1), systems)
    for index, measure in enumerate(MEASURES, start=2):
        plot_measure(figure.add_subplot(2, 2, index), systems, measure)
    figure.savefig(directory / "comparison.svg")


if __name__ == "__main__":
    main()
