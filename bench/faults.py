"""Measures what applications see while one node is slow or has failed, on Tidemark and on Cassandra 5.

Each region's application runs an open loop through gocql with the settings of docs/drivers.md, and also uses the faulty
node. Writes wait for two synced replicas, and reads are at LOCAL_QUORUM.
"""

import argparse
import json
import subprocess
import time
from contextlib import ExitStack

from bench.fault_report import (
    FAULTY_REGION,
    HEAL_SECONDS,
    FaultTimes,
    Run,
    compare_with_targets,
    plot_worst_runs,
    summarize_client,
)
from bench.fault_targets import FAULTS, FAULTY_INDEX, TidemarkTarget, open_target
from bench.machine import create_parser, print_figures, save_report
from bench.wan import ROUND_TRIP_MS, add_cluster_arguments, split_client_cores
from support.driver_clients import CLIENT_DIRECTORY

SYSTEMS = ("tidemark", "cassandra")
LEAD_SECONDS = 1.2


def make_client_command(target: TidemarkTarget, arguments: argparse.Namespace, **options: object) -> list[str]:
    cpu_list = ",".join(map(str, split_client_cores(arguments)[1]))
    options |= {"port": target.cluster.cql_port, "faulty_host": target.cluster.nodes[FAULTY_INDEX].cql_host}
    options |= {"speculation": f"{arguments.speculation_ms}ms", "token_aware": not arguments.any_node}
    flags = [f"-{name.replace('_', '-')}={value}" for name, value in options.items()]
    return ["taskset", "--cpu-list", cpu_list, f"{CLIENT_DIRECTORY}/go/load/load", *flags]


def measure_fault(target: TidemarkTarget, fault: str, arguments: argparse.Namespace, warmup_seconds: int) -> Run:
    target.wait_until_serving()
    start_time = time.time() + warmup_seconds
    options = {
        "rate": arguments.rate / len(ROUND_TRIP_MS),
        "start_millis": int(start_time * 1000),
        "duration": f"{LEAD_SECONDS + arguments.fault_seconds + HEAL_SECONDS + 0.3}s",
        "samples": True,
    }
    with ExitStack() as stack:
        clients = {}
        for region in ROUND_TRIP_MS:
            if (fault, region) != ("region", FAULTY_REGION):
                command = make_client_command(target, arguments, region=region, **options)
                clients[region] = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        time.sleep(start_time + LEAD_SECONDS - time.time())
        fault_time = time.time()
        with target.inject_fault(fault):
            time.sleep(arguments.fault_seconds)
            heal_time = time.time()
        times = FaultTimes(fault_time, heal_time, time.time())
        outputs = {region: client.communicate()[0] for region, client in clients.items()}
    faulty_host = target.cluster.nodes[FAULTY_INDEX].cql_host
    run = {}
    for region, output in outputs.items():
        report = json.loads(output.splitlines()[-1])
        run[region] = summarize_client(report, times, faulty_host)
        if arguments.keep_samples:
            run[region] |= {"samples": report["samples"], "times": vars(times)}
    return run


def count_problems(system: str, runs: list[Run]) -> dict[str, object]:
    reports = [report for run in runs for report in run.values()]
    return {
        "System": system,
        "Failed requests": sum(sum(report["errors"].values()) for report in reports),
        "Stale reads": sum(report["stale_read_count"] for report in reports),
    }


def main() -> None:
    parser = create_parser(__doc__, "faults")
    add_cluster_arguments(parser)
    parser.set_defaults(warmup=4)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS, help="measured alternately")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, help="in turn, on one cluster")
    parser.add_argument("--rate", type=int, default=3600, help="requests/s, half of them writes")
    parser.add_argument("--fault-seconds", type=int, default=8, help="the duration of each fault")
    parser.add_argument("--speculation-ms", type=int, default=100, help="0 disables speculative execution")
    parser.add_argument("--repeats", type=int, default=3, help="new clusters of each system")
    parser.add_argument("--cassandra-warmup", type=int, default=60, help="seconds for the JIT compiler")
    parser.add_argument("--heap-mib", type=int, default=2048, help="of each Cassandra node")
    parser.add_argument("--keep-samples", action="store_true", help="list each request in the report")
    arguments = parser.parse_args()

    runs: dict[str, dict[str, list[Run]]] = {
        fault: {system: [] for system in arguments.systems} for fault in arguments.faults
    }
    for system in [*arguments.systems] * arguments.repeats:
        with open_target(system, arguments) as target:
            subprocess.run(make_client_command(target, arguments, create_schema=True), check=True)
            for index, fault in enumerate(arguments.faults):
                warmup_seconds = (
                    arguments.cassandra_warmup if system == "cassandra" and index == 0 else arguments.warmup
                )
                runs[fault][system].append(measure_fault(target, fault, arguments, warmup_seconds))
                print(f"Measured {system}: {fault}", flush=True)
    save_report(arguments, {"runs": runs})
    plot_worst_runs(runs, arguments)
    print("The worst second's p99 in ms for east/west/europe: median (worst) of the runs")
    print_figures(
        *(row for fault in runs for row in compare_with_targets(fault, runs[fault], arguments.speculation_ms))
    )
    print()
    print_figures(
        *(
            count_problems(system, [run for fault in runs for run in runs[fault][system]])
            for system in arguments.systems
        )
    )


if __name__ == "__main__":
    main()
