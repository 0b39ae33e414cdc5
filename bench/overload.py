"""Measures the goodput and the latency of refusals when many tenants together exceed the cluster's capacity."""

import argparse
import re
import time
from typing import Any

from bench.machine import assign_cores, create_parser, open_tidemark, print_figures, save_report
from support.cluster import LocalCluster
from support.load_generator import open_load_generator

SAMPLE = re.compile(r"^tidemark_request_(duration_seconds_count|errors_total)\S* (\S+)$", re.MULTILINE)


def count_successes(cluster: LocalCluster) -> float:
    """A client's report cannot tell when its backlog was executed."""
    pages = "".join(cluster.fetch_admin_page("/metrics", node.index) for node in cluster.nodes)
    return sum(float(count) * (-1 if name == "errors_total" else 1) for name, count in SAMPLE.findall(pages))


def measure_load(arguments: argparse.Namespace, **options: object) -> dict[str, Any]:
    """Uses a new cluster. Returns the load generator's phase, with the servers' goodput."""
    cores = assign_cores(arguments.nodes, arguments.cores_per_node)
    cluster_options = {
        "wan": "reference",
        "loop_count": arguments.loops,
        "memory_mib": 2048,
        "binary": arguments.binary,
    }
    options |= {"workload": arguments.workload, "tenants": 40, "records": 40_000, "connections": arguments.connections}
    options |= {"shards": arguments.shards}
    if arguments.speculation and "rate" in options:
        options |= {"attempts": 3, "speculation": arguments.speculation}
    options |= {
        "warmup": "4s",
        "duration": f"{arguments.seconds + 1}s",
        # A closed loop may wait up to the age limit.
        "request_timeout": "2s" if "rate" in options else "20s",
        "allow_failures": True,
    }
    with (
        open_tidemark(arguments.directory, cores, **cluster_options) as cluster,
        open_load_generator(cluster.cql_port, options, cpu_set=cores.client) as load,
    ):
        load.wait_until_measuring()
        initial_count, start_time = count_successes(cluster), time.monotonic()
        time.sleep(arguments.seconds)
        server_rate = (count_successes(cluster) - initial_count) / (time.monotonic() - start_time)
        phase = load.wait_for_report()["phases"][0]
    # A response after the client's timeout is no goodput either.
    return {**phase, "goodput": min(server_rate, phase["requests_per_second"])}


def main() -> None:
    parser = create_parser(__doc__, "overload")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--cores-per-node", type=int, default=1)
    parser.add_argument("--loops", type=int, default=1, help="event loops per node")
    parser.add_argument("--connections", type=int, default=6, help="from each region to each of its nodes")
    parser.add_argument("--workload", default="update:uniform")
    parser.add_argument("--shards", type=int, default=256, help="that hold the data")
    parser.add_argument(
        "--speculation", help="the open loop's delay before each of two further attempts, such as 200ms"
    )
    parser.add_argument("--concurrency", type=int, default=8192, help="of the closed loop, per event loop")
    parser.add_argument("--factors", type=float, nargs="+", default=[3], help="of the capacity")
    parser.add_argument("--seconds", type=int, default=10)
    arguments = parser.parse_args()
    phases = [measure_load(arguments, concurrency=arguments.concurrency * arguments.nodes * arguments.loops)]
    capacity = phases[0]["goodput"]
    phases += [measure_load(arguments, rate=int(factor * capacity)) for factor in arguments.factors]
    save_report(arguments, {"phases": phases})
    rows = (
        {
            "Offered": phase["target_rate"] or "closed loop",
            "Goodput": f"{phase['goodput']:.0f} ({phase['goodput'] / capacity:.0%})",
            "Refusal p50 / p99, ms": f"{phase['refusal_latency']['p50_ms']} / {phase['refusal_latency']['p99_ms']}",
            "Client's own lag p99, ms": phase["schedule_lag"]["p99_ms"],
            "Failures": {kind: failures["count"] for kind, failures in phase["failures"].items()},
        }
        for phase in phases
    )
    print_figures(*rows)


if __name__ == "__main__":
    main()
