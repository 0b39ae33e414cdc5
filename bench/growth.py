"""Measures the write p99 of each second while a cluster doubles and then shrinks back, and plots it.

Clients use the original nodes throughout, which forward the requests for replicas that have moved.
"""

import argparse
import time
from typing import Any

from matplotlib.figure import Figure

from bench.cluster_report import merge_timelines, read_samples, summarize_requests
from bench.machine import create_parser, print_figures, save_report
from bench.wan import REGION_COLORS, add_cluster_arguments, open_wan_cluster, open_wan_load, save_plot
from support.faulty_disk import FaultyDisk

Run = dict[str, Any]

# Keeps the start of the new processes out of the baseline.
SETTLE_SECONDS = 3


def measure_run(arguments: argparse.Namespace) -> Run:
    """In the result, `stages` maps each stage to its first and last second, counted from the start of the first."""
    stages = {}
    with open_wan_cluster(arguments) as cluster:
        histogram_path = cluster.directory / "histograms.gz"
        disks = [FaultyDisk(cluster, index) for index in range(arguments.nodes if arguments.sync_delay_ms else 0)]
        for disk in disks:
            disk.restart_node()
        with open_wan_load(cluster, arguments, rate=arguments.rate, duration="2h", histograms=histogram_path) as load:
            load.wait_until_measuring()
            for disk in disks:
                disk.delay_syncs(arguments.sync_delay_ms)
            new_ids = cluster.start_spare_nodes(arguments.nodes)
            time.sleep(SETTLE_SECONDS)
            commands = {"before": None, "grow": "add", "doubled": None, "shrink": "remove", "after": None}
            for stage, command in commands.items():
                first_second = int(time.time())
                if command:
                    cluster.run_admin("node", command, *new_ids)
                else:
                    time.sleep(arguments.steady_seconds)
                stages[stage] = range(first_second, int(time.time()))
            (phase,) = load.finish_load()["phases"]
        cluster.verify_replicas()
        timelines = merge_timelines(read_samples(histogram_path), "writes")
    all_seconds = range(stages["before"].start, stages["after"].stop)
    return {
        "stages": {
            name: (stage.start - all_seconds.start, stage.stop - all_seconds.start) for name, stage in stages.items()
        },
        "writes": {
            name: {region: summarize_requests(timelines[region], stage) for region in REGION_COLORS}
            for name, stage in stages.items()
        },
        "p99_ms": {
            region: [timelines[region][second].compute_quantile_ms(0.99) for second in all_seconds]
            for region in REGION_COLORS
        },
        "failures": phase["failures"],
    }


def print_run(run: Run) -> None:
    """Prints the write p99 of each whole stage, and of its worst second."""
    rows = []
    for stage, (first, last) in run["stages"].items():
        writes = run["writes"][stage]
        row = {"Stage": stage, "Seconds": last - first}
        for region, summary in writes.items():
            row[f"{region} p99 ms (worst second)"] = "{} ({})".format(summary["p99 ms"], summary["Worst second's p99"])
        rows.append(row | {"Failed writes": sum(summary["Failures"] for summary in writes.values())})
    print_figures(*rows)
    print(f"Failed requests: {run['failures'] or 'none'}", flush=True)


def plot_runs(runs: list[Run], arguments: argparse.Namespace) -> None:
    figure = Figure(figsize=(9, 1 + 2.5 * len(runs)), layout="constrained")
    all_axes = [figure.add_subplot(len(runs), 1, index + 1) for index in range(len(runs))]
    for axes, run in zip(all_axes, runs, strict=True):
        for stage in ("grow", "shrink"):
            axes.axvspan(*run["stages"][stage], color="0.92")
        for region, values in run["p99_ms"].items():
            axes.plot(values, color=REGION_COLORS[region], label=region)
        axes.set_ylabel("Write p99 (ms)")
    all_axes[-1].set_xlabel("Second; growing and shrinking are shaded")
    figure.suptitle(f"{arguments.nodes} to {2 * arguments.nodes} nodes and back, {arguments.rate:,} requests/s")
    save_plot(figure, all_axes, arguments)


def main() -> None:
    parser = create_parser(__doc__, "growth")
    add_cluster_arguments(parser)
    parser.add_argument("--rate", type=int, default=20_000, help="requests/s")
    parser.add_argument("--steady-seconds", type=int, default=15, help="before, between and after the changes")
    parser.add_argument("--sync-delay-ms", type=int, default=0, help="slows each sync of the original nodes")
    parser.add_argument("--repeats", type=int, default=3, help="runs, each on a new cluster")
    arguments = parser.parse_args()

    runs = []
    for _ in range(arguments.repeats):
        runs.append(measure_run(arguments))
        print_run(runs[-1])
    save_report(arguments, {"runs": runs})
    plot_runs(runs, arguments)


if __name__ == "__main__":
    main()
