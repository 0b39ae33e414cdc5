"""Measures a light tenant's p99, alone and while another tenant sends three times what the cluster can execute.

Each repetition uses a new cluster. All clients are in one region. Both tenants' answers are checked.
"""

import argparse
from typing import Any

from bench.machine import assign_cores, create_parser, open_tidemark, save_report
from support.load_generator import open_load_generator

Phase = dict[str, Any]


def measure_interference(arguments: argparse.Namespace) -> dict[str, Any]:
    cores = assign_cores(arguments.nodes, arguments.loops + 1)
    flags = ["--direct"] if arguments.wan == "none" else []
    options = {"wan": arguments.wan, "loop_count": arguments.loops, "memory_mib": 2048, "binary": arguments.binary}
    with open_tidemark(arguments.directory, cores, *flags, **options) as cluster:
        common = {"tenants": 1, "records": 10_000, "regions": "east", "duration": f"{arguments.seconds}s"}
        heavy = {**common, "workload": arguments.heavy_workload, "connections": 8, "allow_failures": True}
        light = {**common, "workload": arguments.light_workload, "rate": arguments.light_rate}

        def run_phase(options: dict[str, object]) -> Phase:
            with open_load_generator(cluster.cql_port, options, cpu_set=cores.client) as load:
                return load.wait_for_report()["phases"][0]

        capacity = run_phase({**heavy, "concurrency": 32_768, "duration": "4s"})["requests_per_second"]
        alone = run_phase(light)
        overload = {**heavy, "rate": int(3 * capacity), "duration": "10m"}
        with open_load_generator(cluster.cql_port, overload, cpu_set=cores.client) as heavy_load:
            heavy_load.wait_until_measuring()
            shared = run_phase(light)
            (overloaded,) = heavy_load.finish_load()["phases"]
        recovered = run_phase(light)

    print(
        f"capacity {capacity:.0f}/s; the heavy tenant's client ran {overloaded['schedule_lag']['p99_ms']:.0f} ms late "
        f"(p99) and got {overloaded['requests_per_second']:.0f}/s"
    )
    phases = {"alone": alone, "shared": shared, "recovered": recovered}
    for kind in ("writes", "reads"):
        figures = [f"{name} {phase[kind]['p50_ms']:.2f}/{phase[kind]['p99_ms']:.2f}" for name, phase in phases.items()]
        print(f"  light tenant's {kind}, p50/p99 ms: {', '.join(figures)}", flush=True)
    return {"capacity": capacity, "heavy": overloaded, **phases}


def main() -> None:
    parser = create_parser(__doc__, "fairness")
    parser.add_argument("--wan", choices=["none", "reference"], default="reference")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--loops", type=int, default=2, help="event loops per node")
    parser.add_argument("--heavy-workload", default="update:hottest")
    parser.add_argument("--light-workload", default="mixed:uniform")
    parser.add_argument("--light-rate", type=int, default=1000, help="requests/s")
    parser.add_argument("--seconds", type=int, default=10, help="of each measurement of the light tenant")
    parser.add_argument("--repetitions", type=int, default=3)
    arguments = parser.parse_args()
    save_report(arguments, {"runs": [measure_interference(arguments) for _ in range(arguments.repetitions)]})


if __name__ == "__main__":
    main()
