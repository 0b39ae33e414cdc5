"""Measures the write p99 of each second while a node is killed, paused or cut off, or a region is lost, and plots it.

Clients use only the surviving nodes. The fault lasts for the middle third of a run.
"""

import argparse
import statistics
import time
from typing import Any

from matplotlib.figure import Figure

from bench.machine import create_parser, save_report
from bench.wan import (
    REGION_COLORS,
    add_cluster_arguments,
    get_latency_ms,
    get_minimum_ms,
    open_wan_cluster,
    open_wan_load,
    restart_on_own_cores,
    save_plot,
)
from support.cluster import LocalCluster

FAULTS = ("kill", "pause", "partition", "region")

Run = dict[str, Any]


def inject_fault(cluster: LocalCluster, fault: str, indexes: list[int], arguments: argparse.Namespace) -> None:
    duration_seconds = arguments.fault_seconds
    if fault == "pause":
        cluster.pause_nodes(*indexes)
        time.sleep(duration_seconds)
        cluster.resume_nodes(*indexes)
    elif fault == "kill":
        cluster.kill_nodes(*indexes)
        time.sleep(duration_seconds)
        restart_on_own_cores(cluster, arguments, *indexes)
    else:
        cluster.partition_nodes(*indexes)
        time.sleep(duration_seconds)
        cluster.heal_partitions()


def measure_fault(fault: str, arguments: argparse.Namespace) -> Run:
    with open_wan_cluster(arguments) as cluster:
        region_nodes = [node for node in cluster.nodes if node.region == arguments.region]
        failed_nodes = region_nodes if fault == "region" else region_nodes[:1]
        options = {
            "rate": arguments.rate,
            "duration": f"{3 * arguments.fault_seconds}s",
            "exclude": ",".join(node.cql_host for node in failed_nodes),
        }
        with open_wan_load(cluster, arguments, **options) as load:
            load.wait_until_measuring()
            time.sleep(arguments.fault_seconds)
            inject_fault(cluster, fault, [node.index for node in failed_nodes], arguments)
            (phase,) = load.wait_for_report()["phases"]
    regions = {
        region: {
            "failure_count": timeline["writes"]["failure_count"],
            # The last second is partial.
            "p99_ms": [
                get_latency_ms(second["writes"], "p99_ms")
                for second in timeline["seconds"][: 3 * arguments.fault_seconds]
            ],
        }
        for region, timeline in phase["regions"].items()
    }
    print(fault, {region: max(figures["p99_ms"]) for region, figures in regions.items()}, phase["failures"], flush=True)
    return regions


def print_table(runs_by_fault: dict[str, list[Run]], failed_region: str) -> None:
    print("| Fault | Region | New minimum ms | Worst second's p99, median (worst) | Ratio (target 1.10) | Failed |")
    print("| --- " * 6 + "|")
    for fault, runs in runs_by_fault.items():
        for region in runs[0]:
            minimum_ms = get_minimum_ms(region, failed_region)
            worst_seconds = [max(run[region]["p99_ms"]) for run in runs]
            median_ms = statistics.median(worst_seconds)
            print(
                f"| {fault} | {region} | {minimum_ms} | {median_ms:.1f} ({max(worst_seconds):.1f}) "
                f"| {median_ms / minimum_ms:.2f}x | {sum(run[region]['failure_count'] for run in runs)} |"
            )


def plot_worst_runs(runs_by_fault: dict[str, list[Run]], arguments: argparse.Namespace) -> None:
    figure = Figure(figsize=(9, 1 + 2 * len(runs_by_fault)), layout="constrained")
    all_axes = [figure.add_subplot(len(runs_by_fault), 1, index + 1) for index in range(len(runs_by_fault))]
    fault_interval = (arguments.fault_seconds, 2 * arguments.fault_seconds)
    for axes, (fault, runs) in zip(all_axes, runs_by_fault.items(), strict=True):
        worst_run = max(runs, key=lambda run: max(max(figures["p99_ms"]) for figures in run.values()))
        axes.axvspan(*fault_interval, color="0.92")
        for region, figures in worst_run.items():
            color, values = REGION_COLORS[region], figures["p99_ms"]
            axes.plot([second + 0.5 for second in range(len(values))], values, ".-", color=color, label=region)
            axes.hlines(get_minimum_ms(region, arguments.region), *fault_interval, color=color, linestyle=":")
        failure_count = sum(figures["failure_count"] for figures in worst_run.values())
        axes.set(ylabel="Write p99 (ms)", title=f"{fault} in {arguments.region}: {failure_count} failed writes")
    all_axes[-1].set_xlabel("Second; the fault is shaded, and dotted lines are the new minimum")
    figure.suptitle(f"Worst run, {arguments.nodes} nodes, {arguments.rate:,} requests/s")
    save_plot(figure, all_axes, arguments)


def main() -> None:
    parser = create_parser(__doc__, "failure")
    add_cluster_arguments(parser)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, help="region cuts off a whole region")
    parser.add_argument("--region", choices=REGION_COLORS, default="east", help="where the fault occurs")
    parser.add_argument("--rate", type=int, default=120_000, help="requests/s")
    parser.add_argument("--fault-seconds", type=int, default=6, help="a third of a run")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each fault, each on a new cluster")
    arguments = parser.parse_args()

    runs_by_fault = {
        fault: [measure_fault(fault, arguments) for _ in range(arguments.repeats)] for fault in arguments.faults
    }
    print_table(runs_by_fault, arguments.region)
    save_report(arguments, {"runs": runs_by_fault})
    plot_worst_runs(runs_by_fault, arguments)


if __name__ == "__main__":
    main()
