"""Measures what a keyspace's history costs its writes, and times `tidemark archive` and `restore --at`."""

import argparse
import time

from bench.backup import measure_command
from bench.machine import create_parser, print_figures, save_report
from bench.tenants import Measurements, open_wan_cluster
from support.archives import format_time
from support.load_generator import run_load

HISTORY_SECONDS = 3600


def measure_writes(arguments: argparse.Namespace, history_seconds: int) -> Measurements:
    with open_wan_cluster(arguments) as cluster:
        report = run_load(
            cluster,
            duration=f"{arguments.duration}s",
            workload="update",
            rate=arguments.rate,
            records=100_000,
            warmup="3s",
            connections=2,
            concurrency=8192,
            history_seconds=history_seconds,
            server_pids=",".join(str(node.pid) for node in cluster.nodes),
        )
    [phase] = report["phases"]
    return {
        "history_seconds": history_seconds,
        "writes_per_cpu_second": round(phase["requests_per_cpu_second"]),
        "write_p99_ms": phase["writes"]["p99_ms"],
    }


def measure_restore(arguments: argparse.Namespace, record_count: int) -> Measurements:
    with open_wan_cluster(arguments) as cluster:
        options = {"workload": "update", "tenants": 1, "keyspace": "tenant", "history_seconds": HISTORY_SECONDS}
        run_load(cluster, duration="1s", records=record_count, concurrency=8192, stage_timeout="30m", **options)
        selection = ["--keyspace", "tenant_0", "--as", "restored", "--at", format_time(time.time())]
        directory = cluster.directory.parent / "archive"
        measurements = measure_command(cluster, arguments.binary, "archive", directory, "--once")
        measurements |= measure_command(cluster, arguments.binary, "restore", directory, *selection)
        size_bytes = sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())
    return {"record_count": record_count, "archive_mb": round(size_bytes / 1e6, 1), **measurements}


def main() -> None:
    parser = create_parser(__doc__, "archive")
    parser.add_argument("--nodes", type=int, default=9, help="on the reference WAN, with 2 event loops each")
    parser.add_argument("--rate", type=int, default=60_000, help="updates per second")
    parser.add_argument("--duration", type=int, default=20, help="measured seconds of each run of updates")
    parser.add_argument("--repeats", type=int, default=3, help="runs of updates with and without a history")
    parser.add_argument("--records", type=int, nargs="+", default=[1000, 4_000_000], help="rows of each restore")
    arguments = parser.parse_args()
    write_runs = [
        measure_writes(arguments, seconds) for _ in range(arguments.repeats) for seconds in (0, HISTORY_SECONDS)
    ]
    restore_runs = [measure_restore(arguments, record_count) for record_count in arguments.records]
    print_figures(*write_runs)
    print_figures(*restore_runs)
    save_report(arguments, {"write_runs": write_runs, "restore_runs": restore_runs})


if __name__ == "__main__":
    main()
