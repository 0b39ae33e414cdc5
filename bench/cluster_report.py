"""Merges the measurements of a run on many machines into a table for each interval, and plots write p99 per second.

The inputs are the files of `loadgen -histograms` and the gzipped output of bench/node_monitor.py. The machines' wall
clocks must agree within a fraction of a second.
"""

import argparse
import gzip
import json
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

from bench.convergence import is_node_behind
from bench.machine import print_figures
from bench.wan import REGION_COLORS, save_plot

Sample = dict[str, Any]


@dataclass
class Histogram:
    counts_by_micros: Counter[int] = field(default_factory=Counter)
    failure_count: int = 0

    def add_histogram(self, other: "Histogram") -> None:
        self.counts_by_micros.update(other.counts_by_micros)
        self.failure_count += other.failure_count

    def compute_quantile_ms(self, quantile: float) -> float:
        """A failed request ranks above every latency, so the result may be infinite."""
        rank = math.ceil(quantile * (self.counts_by_micros.total() + self.failure_count))
        for micros, count in sorted(self.counts_by_micros.items()):
            if (rank := rank - count) <= 0:
                return round(micros / 1000, 1)
        return math.inf if self.failure_count else math.nan


# By region, then by Unix second.
Timelines = dict[str, dict[int, Histogram]]


@dataclass(frozen=True)
class Interval:
    name: str
    seconds: range


def parse_interval(text: str) -> Interval:
    name, start_second, end_second = text.rsplit(":", 2)
    return Interval(name, range(int(start_second), int(end_second)))


def read_samples(path: Path) -> list[Sample]:
    with gzip.open(path, "rt") as lines:
        return [json.loads(line) for line in lines]


def merge_timelines(records: Iterable[Sample], kind: str) -> Timelines:
    timelines: Timelines = defaultdict(lambda: defaultdict(Histogram))
    for record in records:
        histogram = Histogram(Counter(dict(record[kind]["counts_by_micros"])), record[kind]["failure_count"])
        timelines[record["region"]][record["unix_second"]].add_histogram(histogram)
    return timelines


def summarize_requests(timeline: dict[int, Histogram], seconds: range) -> dict[str, float]:
    histograms = [timeline[second] for second in seconds if second in timeline]
    total = Histogram()
    for histogram in histograms:
        total.add_histogram(histogram)
    p99_values = [p99 for histogram in histograms if not math.isnan(p99 := histogram.compute_quantile_ms(0.99))]
    return {
        "Successes/s": round(total.counts_by_micros.total() / len(seconds)),
        "Failures": total.failure_count,
        "p50 ms": total.compute_quantile_ms(0.5),
        "p99 ms": total.compute_quantile_ms(0.99),
        "Median second's p99": round(statistics.median(p99_values or [math.nan]), 1),
        "Worst second's p99": max(p99_values, default=math.nan),
    }


def compute_rate(samples: list[Sample], name: str) -> float:
    """Returns the increase of a counter per second, omitting the steps in which it was missing or reset."""
    steps = [(a, b) for a, b in pairwise(samples) if name in a and name in b and b[name] >= a[name]]
    seconds = sum(b["unix_second"] - a["unix_second"] for a, b in steps)
    return sum(b[name] - a[name] for a, b in steps) / seconds if seconds else 0


def measure_convergence_seconds(samples_by_node: list[list[Sample]], seconds: range) -> int:
    """Returns how far into the interval any node was last behind."""
    behind_seconds = [s["unix_second"] for samples in samples_by_node for s in samples if is_node_behind(s)]
    return max(filter(seconds.__contains__, behind_seconds), default=seconds.start - 1) + 1 - seconds.start


def summarize_nodes(samples_by_node: list[list[Sample]], seconds: range) -> dict[str, object]:
    """Returns the median and the maximum over the nodes, and the time until they had converged."""
    selected = [[sample for sample in samples if sample["unix_second"] in seconds] for samples in samples_by_node]
    values = {
        f"{name} %": [100 * compute_rate(samples, f"{name}_seconds") for samples in selected]
        for name in ("busy", "steal", "node")
    }
    for name in ("sent_packets", "sent_bytes", "context_switches"):
        values[f"{name}/s"] = [compute_rate(samples, name) for samples in selected]
    for name in ("descriptor_count", "resident_mib", "uncertainty_micros"):
        values[name] = [statistics.median([s[name] for s in samples if s.get(name)] or [0]) for samples in selected]
    return {
        **{name: f"{statistics.median(numbers):.0f} ({max(numbers):.0f})" for name, numbers in values.items()},
        "converged after s": measure_convergence_seconds(selected, seconds),
    }


def plot_writes(writes: Timelines, whole_run: range, arguments: argparse.Namespace) -> None:
    figure = Figure(figsize=(11, 6), layout="constrained")
    latency_axes, rate_axes = figure.add_subplot(3, 1, (1, 2)), figure.add_subplot(3, 1, 3)
    for region, timeline in sorted(writes.items()):
        histograms = [timeline.get(second, Histogram()) for second in whole_run]
        p99_values = [histogram.compute_quantile_ms(0.99) for histogram in histograms]
        style: dict[str, Any] = {"color": REGION_COLORS[region], "linewidth": 0.8}
        latency_axes.plot([min(value, arguments.max_ms) for value in p99_values], label=region, **style)
        rate_axes.plot([histogram.counts_by_micros.total() for histogram in histograms], **style)
    for index, interval in enumerate(arguments.interval):
        start, end = interval.seconds.start - whole_run.start, interval.seconds.stop - whole_run.start
        latency_axes.axvspan(start, end, color="0.9" if index % 2 else "0.96")
        latency_axes.text(start, 5, interval.name, rotation=90, fontsize="x-small")
    latency_axes.set(ylabel="Write p99 (ms)", title=f"{arguments.max_ms} ms stands for more, or for 1% of failures")
    rate_axes.set(xlabel="Second", ylabel="Successful writes/s")
    save_plot(figure, [latency_axes, rate_axes], arguments)


def add_plot_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--output", type=Path, default=Path("cluster.png"), help="the plot")
    parser.add_argument("--max-ms", type=int, default=500, help="the top of the plot")


def print_report(records: list[Sample], samples_by_node: list[list[Sample]], arguments: argparse.Namespace) -> None:
    seconds = [record["unix_second"] for record in records]
    # The last second is partial.
    intervals = [*arguments.interval, Interval("whole run", range(min(seconds), max(seconds)))]
    timelines_by_kind = {kind: merge_timelines(records, kind) for kind in ("writes", "reads")}
    for kind, timelines in timelines_by_kind.items():
        print_figures(
            *(
                {
                    f"Interval ({kind})": interval.name,
                    "Region": region,
                    **summarize_requests(timeline, interval.seconds),
                }
                for interval in intervals
                for region, timeline in sorted(timelines.items())
            )
        )
    if samples_by_node:
        print_figures(*({"Interval": i.name, **summarize_nodes(samples_by_node, i.seconds)} for i in intervals))
    plot_writes(timelines_by_kind["writes"], intervals[-1].seconds, arguments)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--histograms", type=Path, nargs="+", required=True, help="one file per client")
    parser.add_argument("--monitors", type=Path, nargs="*", default=[], help="one file per node")
    parser.add_argument(
        "--interval",
        type=parse_interval,
        action="append",
        default=[],
        metavar="NAME:START:END",
        help="in Unix seconds; start one at each heal or restart to get the convergence time",
    )
    add_plot_arguments(parser)
    arguments = parser.parse_args()

    records = [record for path in arguments.histograms for record in read_samples(path)]
    print_report(records, [read_samples(path) for path in arguments.monitors], arguments)


if __name__ == "__main__":
    main()
