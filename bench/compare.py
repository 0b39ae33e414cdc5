"""Measures requests per server CPU second of Tidemark and Apache Cassandra, alternately, on saturated clusters."""

import argparse
import json
import statistics
from pathlib import Path
from typing import Any

from bench.machine import CORES, MEMORY_MIB, CoreAssignment, assign_cores, create_parser, save_report
from bench.systems import CASSANDRA_SYNC_MODES, DURABLE_CASSANDRA_SYSTEMS, RunningSystem, open_system
from bench.ycsb import YCSB_WORKLOAD, run_ycsb
from support.load_generator import open_load_generator

# Each element runs on a new cluster, in order.
ALL_WORKLOADS = [
    "update,update:uniform,unprepared,read,read:hottest,read:uniform,scan",
    "range,append",
    "batch",
    "large-read,large-write",
]
# Their data grows by up to a gigabyte per second, so they run for at most this long, after a warm-up as long.
GROWING_WORKLOADS = {"append", "batch", "large-write"}
MAX_GROWING_SECONDS = 8
MAX_LAGGING_READ_FRACTION = 0.001

Run = dict[str, Any]


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__, "compare")
    parser.add_argument(
        "--workloads",
        nargs="+",
        default=["update"],
        help=f"comma-separated lists of the load generator's workloads, one cluster each; or all; or {YCSB_WORKLOAD}",
    )
    systems = ["tidemark", *CASSANDRA_SYNC_MODES]
    parser.add_argument("--systems", nargs="+", choices=systems, default=systems, help="what to measure")
    parser.add_argument("--baseline-binary", type=Path, help="also measure this Tidemark binary")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each system")
    parser.add_argument("--cores-per-node", type=int, default=max(1, min(4, len(CORES) // 4)), help="pinned")
    parser.add_argument("--loops", type=int, help="Tidemark's event loops per node, if not one per core")
    parser.add_argument("--busy-poll-micros", type=int, default=0, help="Tidemark's configuration key")
    parser.add_argument("--memory-mib", type=int, default=min(8192, MEMORY_MIB // 8), help="limit or heap per node")
    parser.add_argument("--records", type=int, default=300_000 if len(CORES) >= 8 else 100_000, help="of 400 bytes")
    parser.add_argument("--tenants", type=int, default=4, help="keyspaces")
    parser.add_argument("--connections", type=int, default=4, help="per node")
    parser.add_argument("--concurrency", type=int, help="requests in flight; by default 8,192 per core of a node")
    parser.add_argument("--warmup", type=int, default=15, help="seconds per workload")
    parser.add_argument("--cassandra-warmup", type=int, default=60, help="the same, long enough for the JIT compiler")
    parser.add_argument("--cassandra-config", type=json.loads, default={}, help="cassandra.yaml overrides, as JSON")
    parser.add_argument("--duration", type=int, default=20, help="measured seconds per workload")
    arguments = parser.parse_args()
    # A Tidemark write waits for the version lead, so saturation needs that many.
    arguments.concurrency = arguments.concurrency or 8192 * arguments.cores_per_node
    arguments.workloads = ALL_WORKLOADS if arguments.workloads == ["all"] else arguments.workloads
    arguments.systems = [*(["baseline"] if arguments.baseline_binary else []), *arguments.systems]
    return arguments


def run_workloads(system: RunningSystem, workloads: str, arguments: argparse.Namespace, cores: set[int]) -> list[Run]:
    is_growing = any(workload.partition(":")[0] in GROWING_WORKLOADS for workload in workloads.split(","))
    options = {name: getattr(arguments, name) for name in ("records", "tenants", "connections", "concurrency")}
    for name in ("warmup", "duration"):
        seconds = getattr(arguments, name)
        options[name] = f"{min(seconds, MAX_GROWING_SECONDS) if is_growing else seconds}s"
    options |= {"workload": workloads, "server_pids": ",".join(map(str, system.pids)), "stage_timeout": "4h"}
    # A failed request is not counted as work, and is shown in the results.
    options |= {"allow_failures": True, "request_timeout": "60s", **system.load_options}
    with open_load_generator(system.cql_port, options, cpu_set=cores) as load:
        phases = load.wait_for_report()["phases"]
    runs = []
    for phase in phases:
        if phase["lagging_read_count"] > MAX_LAGGING_READ_FRACTION * phase["reads"]["count"]:
            raise RuntimeError(f"{phase['lagging_read_count']} reads of {phase['workload']} lacked rows")
        seconds = phase.pop("seconds")
        del phase["regions"]
        counts = [second["writes"]["count"] + second["reads"]["count"] for second in seconds[:-1]]
        failure_count = phase["writes"]["failure_count"] + phase["reads"]["failure_count"]
        runs.append({**phase, "requests_by_second": counts, "failure_count": failure_count})
    return runs


def measure_system(name: str, workloads: str, arguments: argparse.Namespace, cores: CoreAssignment) -> list[Run]:
    with open_system(name, arguments, cores) as system:
        if workloads == YCSB_WORKLOAD:
            runs = [run_ycsb(system, arguments, cores.client)]
        else:
            runs = run_workloads(system, workloads, arguments, cores.client)
    for run in runs:
        print(
            f"  {name:<19} {run['workload']:<15} {run['requests_per_second']:>9.0f} requests/s "
            f"{run['requests_per_cpu_second']:>8.0f} per CPU second {run['failure_count']:>6} failed",
            flush=True,
        )
    return [{"system": name, **run} for run in runs]


def measure_alternately(workloads: str, arguments: argparse.Namespace) -> list[Run]:
    """Of Cassandra's modes, only a durable one that was the faster on a workload in the first round is repeated."""
    cores = assign_cores(3, arguments.cores_per_node)
    runs: list[Run] = []
    names = arguments.systems
    for repeat in range(arguments.repeats):
        print(f"Round {repeat + 1} of {arguments.repeats}: {workloads}", flush=True)
        for name in names:
            runs += measure_system(name, workloads, arguments, cores)
        if repeat == 0:
            fastest_names = {summary.get("cassandra_system") for summary in summarize_runs(runs).values()}
            names = [name for name in names if name not in CASSANDRA_SYNC_MODES or name in fastest_names]
    return runs


def summarize_system(runs: list[Run]) -> dict[str, float]:
    per_cpu_second = [run["requests_per_cpu_second"] for run in runs]
    return {
        "median_per_cpu_second": statistics.median(per_cpu_second),
        "worst_per_cpu_second": min(per_cpu_second),
        "median_per_second": statistics.median(run["requests_per_second"] for run in runs),
        "worst_per_second": min(run["requests_per_second"] for run in runs),
        "run_count": len(runs),
        "failure_count": sum(run["failure_count"] for run in runs),
    }


def summarize_runs(runs: list[Run]) -> dict[str, dict[str, Any]]:
    """Returns, by workload, each system's figures, the faster durable mode of Cassandra and the ratio to it."""
    summaries: dict[str, dict[str, Any]] = {}
    for workload in dict.fromkeys(run["workload"] for run in runs):
        workload_runs = [run for run in runs if run["workload"] == workload]
        systems = {
            name: summarize_system([run for run in workload_runs if run["system"] == name])
            for name in dict.fromkeys(run["system"] for run in workload_runs)
        }
        summary = summaries.setdefault(workload, {})
        summary["systems"] = systems
        medians = {name: figures["median_per_cpu_second"] for name, figures in systems.items()}
        if durable_names := [name for name in DURABLE_CASSANDRA_SYSTEMS if name in systems]:
            fastest_name = max(durable_names, key=medians.__getitem__)
            summary["cassandra_system"] = fastest_name
            if "tidemark" in systems:
                summary["ratio"] = medians["tidemark"] / medians[fastest_name]
    return summaries


def get_headline_figures(summaries: dict[str, dict[str, Any]]) -> dict[str, float]:
    """The medians of the Zipf update workload, if it was measured."""
    summary = summaries.get("update", {"systems": {}})
    names = {
        "tidemark": "tidemark",
        "cassandra": summary.get("cassandra_system"),
        "cassandra_default": "cassandra-periodic",
    }
    return {
        f"{prefix}_writes_per_cpu_second": summary["systems"][name]["median_per_cpu_second"]
        for prefix, name in names.items()
        if name in summary["systems"]
    }


def print_table(summaries: dict[str, dict[str, Any]]) -> None:
    print("\n| Workload | System | Per CPU second, median (worst) | Per second, median (worst) | Runs | Ratio |")
    print("| --- | --- | --- | --- | --- | --- |")
    for workload, summary in summaries.items():
        for name, figures in summary["systems"].items():
            ratio = f"{summary['ratio']:.1f}x" if name == "tidemark" and "ratio" in summary else ""
            print(
                f"| {workload} | {name} | {figures['median_per_cpu_second']:,.0f} "
                f"({figures['worst_per_cpu_second']:,.0f}) | {figures['median_per_second']:,.0f} "
                f"({figures['worst_per_second']:,.0f}) | {figures['run_count']} | {ratio} |"
            )


def main() -> None:
    arguments = parse_arguments()
    runs = [run for workloads in arguments.workloads for run in measure_alternately(workloads, arguments)]
    summaries = summarize_runs(runs)
    print_table(summaries)
    save_report(arguments, {**get_headline_figures(summaries), "workloads": summaries, "runs": runs})


if __name__ == "__main__":
    main()
