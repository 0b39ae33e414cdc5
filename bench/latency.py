"""Measures open-loop latency against load, per region, and plots it."""

import argparse
import statistics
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
    save_plot,
)

Row = dict[str, Any]


def measure_phases(arguments: argparse.Namespace) -> list[dict[str, Any]]:
    with open_wan_cluster(arguments, *(["--direct"] if arguments.wan == "none" else [])) as cluster:
        options = {
            "rate": ",".join(map(str, arguments.rates)),
            "duration": f"{arguments.duration}s",
            "server_pids": ",".join(str(node.pid) for node in cluster.nodes),
        }
        with open_wan_load(cluster, arguments, **options) as load:
            report = load.wait_for_report()
            print(load.read_output(), flush=True)
            return report["phases"]


def summarize_phases(phases: list[dict[str, Any]], region: str, has_delay: bool) -> Row:
    """Returns the median and the worst of the repeated runs at one rate."""
    row: Row = {
        "rate": phases[0]["target_rate"],
        "region": region,
        "minimum_ms": get_minimum_ms(region) if has_delay else 0,
        "server_cores": statistics.median(run["server"]["cpu_seconds"] / run["duration_seconds"] for run in phases),
        "failure_count": sum(
            phase["regions"][region][kind]["failure_count"] for phase in phases for kind in ("writes", "reads")
        ),
    }
    for kind in ("write", "read"):
        for percentile in ("p50", "p99"):
            values = [get_latency_ms(phase["regions"][region][f"{kind}s"], f"{percentile}_ms") for phase in phases]
            row[f"{kind}_{percentile}_ms"] = statistics.median(values)
            row[f"worst_{kind}_{percentile}_ms"] = max(values)
    return row


def print_table(rows: list[Row]) -> None:
    print(
        "| Requests/s | Region | Minimum ms | Write p50 | Write p99 | Read p50 | Read p99 | Failed | Server cores "
        "| Write p99 / minimum (target 1.10, tuned 1.05) |"
    )
    print("| --- " * 10 + "|")
    for row in rows:
        names = ("write_p50_ms", "write_p99_ms", "read_p50_ms", "read_p99_ms")
        latencies = " | ".join(f"{row[name]:.2f} ({row[f'worst_{name}']:.2f})" for name in names)
        ratio = f"{row['write_p99_ms'] / row['minimum_ms']:.2f}" if row["minimum_ms"] else "-"
        print(
            f"| {row['rate']:,} | {row['region']} | {row['minimum_ms']} | {latencies} | {row['failure_count']} "
            f"| {row['server_cores']:.1f} | {ratio} |"
        )


def plot_rows(rows: list[Row], arguments: argparse.Namespace) -> None:
    figure = Figure(figsize=(10, 4), layout="constrained")
    all_axes = [figure.add_subplot(1, 2, index) for index in (1, 2)]
    for axes, kind in zip(all_axes, ("write", "read"), strict=True):
        for region, color in REGION_COLORS.items():
            region_rows = [row for row in rows if row["region"] == region]
            rates = [row["rate"] / 1000 for row in region_rows]
            for percentile, style in (("p99", "o-"), ("p50", ".--")):
                latencies = [row[f"{kind}_{percentile}_ms"] for row in region_rows]
                axes.plot(rates, latencies, style, color=color, label=f"{region} {percentile}")
            if kind == "write":
                axes.axhline(region_rows[0]["minimum_ms"], color=color, linestyle=":", linewidth=1)
        axes.set(xlabel="Offered load (1,000 requests/s)", ylabel="Latency (ms)", title=f"{kind.capitalize()}s")
    figure.suptitle(f"{arguments.nodes} nodes, WAN {arguments.wan}; dotted lines are the network's minimum")
    save_plot(figure, all_axes, arguments)


def main() -> None:
    parser = create_parser(__doc__, "latency")
    add_cluster_arguments(parser)
    parser.add_argument("--rates", type=int, nargs="+", default=[2000, 30_000, 120_000, 240_000], help="requests/s")
    parser.add_argument("--duration", type=int, default=10, help="measured seconds per rate")
    parser.add_argument("--repeats", type=int, default=3, help="runs, each on a new cluster")
    arguments = parser.parse_args()

    runs = [measure_phases(arguments) for _ in range(arguments.repeats)]
    rows = [
        summarize_phases(list(phases), region, arguments.wan != "none")
        for phases in zip(*runs, strict=True)
        for region in REGION_COLORS
    ]
    print_table(rows)
    save_report(arguments, {"rows": rows})
    plot_rows(rows, arguments)


if __name__ == "__main__":
    main()
