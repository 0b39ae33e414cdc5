"""Compares the requests of bench.faults with the latency target of each fault, and plots them."""

import argparse
import math
import statistics
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from matplotlib.figure import Figure

from bench.wan import REGION_COLORS, get_latency_ms, get_minimum_ms, save_plot

FAULTY_REGION = "east"
HEALTHY_FACTOR = 1.05
FAULT_FACTOR = 1.10
HEAL_FACTOR = 1.25
HEAL_SECONDS = 4
# A request that is due this long before a fault can be under way when it begins.
IN_FLIGHT_SECONDS = 0.15

# One region's p99 of each second, by period and by group of requests, and its counts.
RegionRun = dict[str, Any]
Run = dict[str, RegionRun]


@dataclass(frozen=True)
class FaultTimes:
    """Unix times: before the fault's injection, and before and after its removal."""

    start: float
    heal_start: float
    heal_end: float


def compute_p99(samples: Sequence[dict[str, Any]], start_time: float, seconds: float = 1) -> float:
    """Returns zero if no request was due in the interval."""
    latencies = sorted(
        get_latency_ms(sample, "latency_ms") for sample in samples if 0 <= sample["due_time"] - start_time < seconds
    )
    return latencies[math.ceil(len(latencies) * 0.99) - 1] if latencies else 0


def summarize_client(report: dict[str, Any], times: FaultTimes, faulty_host: str) -> RegionRun:
    writes = [sample for sample in report["samples"] if sample["is_write"]]
    groups = {
        "writes": writes,
        "writes through other nodes": [sample for sample in writes if sample["first_host"] != faulty_host],
        "reads": [sample for sample in report["samples"] if not sample["is_write"]],
    }
    first_time = times.start - IN_FLIGHT_SECONDS
    start_times = {
        "before": [first_time - 1],
        "first second": [first_time],
        "later": [first_time + second for second in range(1, int(times.heal_start - first_time))],
        "after the heal": [times.heal_end + second for second in range(HEAL_SECONDS)],
    }
    summary: RegionRun = {"errors": report["errors"], "stale_read_count": report["stale_read_count"]}
    for group, samples in groups.items():
        summary[group] = {
            period: [compute_p99(samples, time) for time in start_times[period]] for period in start_times
        }
        summary[group]["whole run"] = [compute_p99(samples, first_time, math.inf)]
    return summary


def list_targets(fault: str, region: str, speculation_ms: int) -> Iterator[tuple[str, str, float | None]]:
    """Yields a group of requests, a period and the highest acceptable p99, which is None without a target."""
    if fault == "none":
        yield "writes", "whole run", HEALTHY_FACTOR * get_minimum_ms(region)
        yield "reads", "whole run", None
        return
    minimum_ms = get_minimum_ms(region, FAULTY_REGION)
    is_faulty = region == FAULTY_REGION
    target_ms = FAULT_FACTOR * minimum_ms + (speculation_ms if is_faulty and fault == "pause" else 0)
    # No server can speed up the requests that a driver sends to such a node.
    is_coordinator_slow = fault in ("cpu", "jitter")
    overall_ms = None if is_faulty and is_coordinator_slow else target_ms
    yield "writes", "first second", overall_ms
    yield "writes", "later", overall_ms
    if is_coordinator_slow:
        yield "writes through other nodes", "later", target_ms
    yield "writes", "after the heal", HEAL_FACTOR * minimum_ms
    yield "reads", "later", overall_ms


def compare_with_targets(fault: str, runs_by_system: dict[str, list[Run]], speculation_ms: int) -> list[dict[str, str]]:
    """The last column judges the first system's median run."""
    regions = list(next(iter(runs_by_system.values()))[0])
    rows = []
    for targets in zip(*(list_targets(fault, region, speculation_ms) for region in regions), strict=True):
        group, period, _ = targets[0]
        limits = [limit for _, _, limit in targets]
        row = {"Fault": fault, "Requests": f"{group}, {period}", "Target": format_figures(limits)}
        medians = []
        for system, runs in runs_by_system.items():
            values = [[max(run[region][group][period]) for run in runs] for region in regions]
            medians.append([statistics.median(figures) for figures in values])
            worst_figures = f" ({format_figures([max(figures) for figures in values])})" if len(runs) > 1 else ""
            row[system] = format_figures(medians[-1]) + worst_figures
        results = zip(regions, medians[0], limits, strict=True)
        rows.append(
            row | {"Missed in": ", ".join(region for region, value, limit in results if limit and value > limit)}
        )
    return rows


def format_figures(figures: Sequence[float | None]) -> str:
    return "/".join("-" if figure is None else f"{figure:.0f}" for figure in figures)


def plot_worst_runs(runs: dict[str, dict[str, list[Run]]], arguments: argparse.Namespace) -> None:
    figure = Figure(figsize=(9, 1 + 1.8 * len(runs)), layout="constrained")
    all_axes = [figure.add_subplot(len(runs), 1, index + 1) for index in range(len(runs))]
    for axes, (fault, runs_by_system) in zip(all_axes, runs.items(), strict=True):
        axes.axvspan(0, arguments.fault_seconds, color="0.92")
        axes.set(ylabel="Write p99 (ms)", title=fault)
        for (system, system_runs), style in zip(runs_by_system.items(), (".-", "x--"), strict=False):
            for region in system_runs[0]:
                values = max((list_write_seconds(run[region]) for run in system_runs), key=max)
                seconds = [second - 0.5 for second in range(len(values))]
                axes.plot(seconds, values, style, color=REGION_COLORS[region], label=f"{system}, {region}")
    all_axes[-1].set_xlabel("Second; the fault is shaded")
    figure.suptitle(f"Each region's worst run, {arguments.nodes} nodes, {arguments.rate:,} requests/s through gocql")
    save_plot(figure, all_axes, arguments)


def list_write_seconds(run: RegionRun) -> list[float]:
    return [value for period, values in run["writes"].items() if period != "whole run" for value in values]
