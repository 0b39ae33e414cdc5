"""Prints the figures and the verdict of a run of the scenario, from a directory with the output of all machines."""

import argparse
import json
import sys
from itertools import pairwise
from pathlib import Path
from typing import Any

from bench.cluster_report import (
    Interval,
    Sample,
    Timelines,
    compute_rate,
    measure_convergence_seconds,
    merge_timelines,
    plot_writes,
    read_samples,
    summarize_nodes,
    summarize_requests,
)
from bench.machine import print_figures
from bench.saltmere.clients import STEPS_FILE_NAME
from bench.saltmere.phases import CUT_OFF_REGION, PHASES_FILE_NAME, Phase, StartTimes, parse_start_time
from bench.write_configs import REGIONS

MAX_CONVERGENCE_SECONDS = 30
RECOVERY_PHASES = (Phase.MIXED_RESTART, Phase.RESTART, Phase.ERASED_DISK, Phase.HEAL)
REQUIRED_STEPS = ("end of onboarding", "verify", "check of the new tables")
PLOT_MAX_MS = 1000


def summarize_regions(timelines: Timelines, interval: Interval) -> list[dict[str, float]]:
    """A request counts when it was due, so a fault also affects the second before it."""
    seconds = range(interval.seconds.start - 1, interval.seconds.stop - 1)
    return [summarize_requests(timelines[region], seconds) for region in REGIONS]


def format_requests(timelines: Timelines, interval: Interval, kind: str) -> dict[str, object]:
    summaries = summarize_regions(timelines, interval)
    names = ("p50 ms", "p99 ms", "Worst second's p99", "Failures")
    return {
        f"Phase ({kind}; {' / '.join(REGIONS)})": interval.name,
        "Seconds": len(interval.seconds),
        "Successes/s": sum(summary["Successes/s"] for summary in summaries),
        **{name: " / ".join(f"{s[name]:,.0f}".replace("inf", "failed") for s in summaries) for name in names},
    }


def format_nodes(samples_by_node: list[list[Sample]], interval: Interval) -> dict[str, object]:
    selected = [[s for s in samples if s["unix_second"] in interval.seconds] for samples in samples_by_node]
    return {
        "Phase (median and highest node)": interval.name,
        "Cores of all nodes": round(sum(compute_rate(samples, "node_seconds") for samples in selected), 1),
        **summarize_nodes(samples_by_node, interval.seconds),
    }


def list_client_errors(directory: Path) -> list[str]:
    errors = []
    for log_path in sorted(directory.rglob("client*.log")):
        report_path = log_path.with_suffix(".json")
        report = json.loads(report_path.read_text()) if report_path.exists() else {}
        if report.get("violation_count"):
            errors.append(f"{log_path} has {report['violation_count']} wrong answers")
        elif not report.get("is_read_back"):
            errors.append(f"{log_path} ends before all data was read back")
    return errors


def list_step_errors(steps: list[dict[str, Any]]) -> list[str]:
    last_steps = {step["name"]: step for step in steps}
    errors = [f"the step {name} did not run" for name in REQUIRED_STEPS if name not in last_steps]
    return errors + [f"{name} failed: {s['output'][-500:]}" for name, s in last_steps.items() if not s["has_succeeded"]]


def list_missed_targets(
    writes: Timelines, samples_by_node: list[list[Sample]], intervals: list[Interval], load_start_time: float
) -> list[str]:
    misses = []
    if load_start_time > intervals[0].seconds.stop:
        misses.append(
            f"a client began its load {load_start_time - intervals[0].seconds.stop:.0f} s after the first phase"
        )
    for interval in intervals:
        for region, summary in zip(REGIONS, summarize_regions(writes, interval), strict=True):
            is_cut_off = region == CUT_OFF_REGION and interval.name in (Phase.CUT_OFF, Phase.HEAL)
            if summary["Failures"] and not is_cut_off:
                misses.append(f"{interval.name}: {summary['Failures']} writes failed in {region}")
        seconds = measure_convergence_seconds(samples_by_node, interval.seconds)
        if interval.name in RECOVERY_PHASES and seconds >= len(interval.seconds):
            misses.append(f"{interval.name}: the replicas had not converged after {seconds} s")
        elif interval.name in RECOVERY_PHASES and seconds > MAX_CONVERGENCE_SECONDS:
            misses.append(f"{interval.name}: the replicas converged after {seconds} s")
    return misses


def report_run(directory: Path, actual_start_times: StartTimes) -> int:
    """Returns 1 after a wrong answer or a failed step, 2 after a missed target, and otherwise 0."""
    start_times = json.loads(next(directory.rglob(PHASES_FILE_NAME)).read_text()) | actual_start_times
    intervals = [Interval(name, range(start, end)) for (name, start), (_, end) in pairwise(start_times.items())]
    whole_run = Interval("whole run", range(intervals[0].seconds.start, intervals[-1].seconds.stop))
    records_by_client = [read_samples(path) for path in directory.rglob("client*.gz")]
    records = [record for client_records in records_by_client for record in client_records]
    samples_by_node = [read_samples(path) for path in directory.rglob("node*.jsonl.gz")]
    steps = [json.loads(line) for path in directory.rglob(STEPS_FILE_NAME) for line in path.read_text().splitlines()]

    timelines_by_kind = {kind: merge_timelines(records, kind) for kind in ("writes", "reads")}
    shared_records = [r for rs in records_by_client if len({r["region"] for r in rs}) > 1 for r in rs]
    if 0 < len(shared_records) < len(records):
        timelines_by_kind["writes of keys that all regions write"] = merge_timelines(shared_records, "writes")
    for kind, timelines in timelines_by_kind.items():
        print_figures(*(format_requests(timelines, interval, kind) for interval in [*intervals, whole_run]))
        print()
    print_figures(*(format_nodes(samples_by_node, interval) for interval in intervals))
    print()
    for step in steps:
        last_line = step["output"].rstrip().rpartition("\n")[2]
        print(f"{step['name']}, {step['seconds']} s: {last_line}")
    plot_arguments = argparse.Namespace(interval=intervals, max_ms=PLOT_MAX_MS, output=directory / "writes.png")
    plot_writes(timelines_by_kind["writes"], whole_run.seconds, plot_arguments)

    errors = list_client_errors(directory) + list_step_errors(steps)
    load_start_time = max((min(r["unix_second"] for r in rs) for rs in records_by_client), default=0)
    misses = list_missed_targets(timelines_by_kind["writes"], samples_by_node, intervals, load_start_time)
    print(*(f"Error: {error}" for error in errors), *(f"Missed: {miss}" for miss in misses), sep="\n")
    if not errors:
        print("No answer was wrong, all data was read back, and the replicas are equal.")
    return 1 if errors else 2 if misses else 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="is searched recursively")
    parser.add_argument(
        "--start",
        type=parse_start_time,
        action="append",
        default=[],
        metavar="PHASE=UNIX_SECOND",
        help="when a fault from outside really began",
    )
    arguments = parser.parse_args()
    sys.exit(report_run(arguments.directory, dict(arguments.start)))


if __name__ == "__main__":
    main()
