"""Measures what a request costs below saturation: server CPU, disk bytes and write p99. Alternates the binaries."""

import argparse
from pathlib import Path
from typing import Any

from bench.latency import measure_phases
from bench.machine import create_parser, print_figures, save_report
from bench.wan import REGION_COLORS, add_cluster_arguments, get_latency_ms


def summarize_cost(phase: dict[str, Any]) -> dict[str, Any]:
    def format_percentile(kind: str, name: str) -> str:
        return " / ".join(f"{get_latency_ms(phase['regions'][region][kind], name):.1f}" for region in REGION_COLORS)

    return {
        "requests/s": phase["target_rate"],
        "CPU µs per request": round(1e6 / phase["requests_per_cpu_second"]),
        "disk bytes per write": phase["server"]["disk_written_bytes"] // max(1, phase["writes"]["count"]),
        "write p50 ms": format_percentile("writes", "p50_ms"),
        "write p99 ms": format_percentile("writes", "p99_ms"),
        "read p99 ms": format_percentile("reads", "p99_ms"),
        "failed": phase["writes"]["failure_count"] + phase["reads"]["failure_count"],
    }


def main() -> None:
    parser = create_parser(__doc__, "cost")
    add_cluster_arguments(parser)
    parser.add_argument("--old-binary", type=Path, help="also measure this one, such as build/releases/0.6/tidemark")
    parser.add_argument("--rates", type=int, nargs="+", default=[3600, 120_000], help="requests/s")
    parser.add_argument("--duration", type=int, default=15, help="measured seconds per rate")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each binary, each on a new cluster")
    arguments = parser.parse_args()

    binaries = ({"old": arguments.old_binary} if arguments.old_binary else {}) | {"new": arguments.binary}
    rows = [
        {"binary": name} | summarize_cost(phase)
        for _ in range(arguments.repeats)
        for name, binary in binaries.items()
        for phase in measure_phases(argparse.Namespace(**vars(arguments) | {"binary": binary}))
    ]
    save_report(arguments, {"rows": rows})
    print_figures(*sorted(rows, key=lambda row: (row["requests/s"], row["binary"])))


if __name__ == "__main__":
    main()
