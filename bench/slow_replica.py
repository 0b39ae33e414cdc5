"""Saturates two replicas with writes, alternately with and without a bandwidth limit on the links of the third."""

import argparse

from bench.machine import assign_cores, create_parser, open_tidemark, print_figures, save_report
from support.load_generator import open_load_generator


def measure_writes(arguments: argparse.Namespace, bandwidth_mbit: float) -> dict[str, object]:
    cores = assign_cores(3, arguments.cores_per_node)
    flags = (f"--bandwidth={bandwidth_mbit}", "--slow-nodes=2")
    options = {"binary": arguments.binary, "loop_count": arguments.cores_per_node}
    with open_tidemark(arguments.directory, cores, *flags, **options) as cluster:
        load_options: dict[str, object] = {
            "workload": "update",
            "regions": "east,west",
            "concurrency": 2048,
            "allow_failures": True,
            "duration": f"{arguments.duration}s",
        }
        with open_load_generator(cluster.cql_port, load_options, cpu_set=cores.client) as load:
            (phase,) = load.wait_for_report()["phases"]
        return {
            "bandwidth_mbit": bandwidth_mbit or "unlimited",
            "writes_per_second": round(phase["requests_per_second"]),
            "write_p99_ms": phase["writes"]["p99_ms"],
            "failed_write_count": phase["writes"]["failure_count"],
            "peak_memory_mib": max(node.read_peak_memory_mib() for node in cluster.nodes),
        }


def main() -> None:
    parser = create_parser(__doc__, "slow-replica")
    parser.add_argument("--bandwidth", type=float, default=1, help="Mbit/s on each link of the slow replica")
    parser.add_argument("--cores-per-node", type=int, default=2, help="and loops")
    parser.add_argument("--duration", type=int, default=10, help="seconds per run")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each kind, each on a new cluster")
    arguments = parser.parse_args()

    runs = [measure_writes(arguments, bandwidth) for bandwidth in [0, arguments.bandwidth] * arguments.repeats]
    print_figures(*runs)
    save_report(arguments, {"runs": runs})


if __name__ == "__main__":
    main()
