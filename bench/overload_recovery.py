"""Measures whether a busy cluster recovers from a short fault while its clients retry and speculate.

The fault affects a tenth of east, and at least its three time servers. Each row of the timeline gives the nodes'
counters per offered request, so a mechanism that amplifies the load shows as a number that rises and stays high.
"""

import argparse
import json
import os
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

from bench.machine import CORES, CoreAssignment, create_parser, open_tidemark, pin_process, print_figures, save_report
from support.cluster import LocalCluster
from support.load_generator import open_load_generator

COUNTERS = {
    "Attempts": 'request_duration_seconds_count{kind="write"}',
    "Joined": "joined_writes_total",
    "Uncontested": "uncontested_late_writes_total",
    "Searched": "late_writes_total",
    "Shed": "shed_late_writes_total",
    "Reservations": "reservations_total",
    "Searches": "conflict_searches_total",
    "Hedges": "hedged_writes_total",
    "Repeats": "repeated_writes_total",
    "Resends": "resent_entries_total",
    "Relayed": "relayed_messages_total",
    "Poll waits": "clock_poll_waits_total",
}
# Each injects a fault into the nodes with the given indexes, and ends it.
FAULTS: dict[str, tuple[Callable[..., None], Callable[..., None]]] = {
    "pause": (LocalCluster.pause_nodes, LocalCluster.resume_nodes),
    "kill": (LocalCluster.kill_nodes, lambda cluster, *indexes: cluster.restart_nodes(*indexes, wait=False)),
    "partition": (LocalCluster.partition_nodes, lambda cluster, *_: cluster.heal_partitions()),
    "none": (lambda *_: None, lambda *_: None),
}
BASELINE_SECONDS = 6
# A second has recovered if at most this share of its requests fails, and its p99 is within this factor of the baseline.
MAX_FAILURE_SHARE = 0.001
MAX_LATENCY_FACTOR = 1.5


@dataclass(frozen=True)
class Sample:
    unix_seconds: float
    counters: list[dict[str, float]]  # By node index; empty for a node that was not asked or did not answer.

    def get_increase(self, earlier: "Sample", name: str) -> float:
        pairs = zip(earlier.counters, self.counters, strict=True)
        return sum(max(new[name] - old[name], 0) for old, new in pairs if name in old and name in new)


def read_counters(cluster: LocalCluster, index: int) -> dict[str, float]:
    with suppress(OSError):
        lines = cluster.fetch_admin_page("/metrics", index).splitlines()
        pairs = (line.removeprefix("tidemark_").rpartition(" ") for line in lines if line.startswith("tidemark_"))
        times = Path(f"/proc/{cluster.nodes[index].pid}/stat").read_text().rpartition(")")[2].split()[11:13]
        cpu_seconds = sum(map(int, times)) / os.sysconf("SC_CLK_TCK")
        return {name: float(value) for name, _, value in pairs} | {"cpu_seconds": cpu_seconds}
    return {}


def take_sample(cluster: LocalCluster, skipped_indexes: list[int]) -> Sample:
    with ThreadPoolExecutor(32) as pool:
        indexes = range(len(cluster.nodes))
        counters = pool.map(lambda index: {} if index in skipped_indexes else read_counters(cluster, index), indexes)
        return Sample(time.time(), list(counters))


def take_samples(cluster: LocalCluster, seconds: float, interval_seconds: float, skipped: list[int]) -> list[Sample]:
    end_time = time.monotonic() + seconds
    samples = []
    while (remaining_seconds := end_time - time.monotonic()) > 0:
        time.sleep(min(interval_seconds, remaining_seconds))
        samples.append(take_sample(cluster, skipped))
    return samples


def pin_nodes(cluster: LocalCluster, cores: CoreAssignment) -> None:
    """With SCHED_BATCH, nodes that share a core do not preempt each other at every message."""
    for node, cpu_set in zip(cluster.read_status(), cores.nodes, strict=True):
        pin_process(node.pid, cpu_set)
        for thread_id in os.listdir(f"/proc/{node.pid}/task"):
            with suppress(ProcessLookupError):
                os.sched_setscheduler(int(thread_id), os.SCHED_BATCH, os.sched_param(0))


def get_percentile(second: dict[str, Any], name: str) -> float:
    return float(second["writes"][name] or "inf")


def summarize_interval(phase: dict[str, Any], earlier: Sample, later: Sample) -> dict[str, Any]:
    first, last = (max(round(sample.unix_seconds - phase["start_unix_seconds"]), 0) for sample in (earlier, later))
    seconds = phase["seconds"][first : max(last, first + 1)] or phase["seconds"][-1:]
    duration = later.unix_seconds - earlier.unix_seconds
    offered_rate = phase["target_rate"] or phase["requests_per_second"]
    return {
        "Seconds": f"{first}-{last}",
        "Successes/s": round(statistics.mean(second["writes"]["count"] for second in seconds)),
        "Failures/s": round(statistics.mean(second["writes"]["failure_count"] for second in seconds)),
        "p50, ms": f"{statistics.median(get_percentile(second, 'p50_ms') for second in seconds):.0f}",
        "p99, ms": f"{statistics.median(get_percentile(second, 'p99_ms') for second in seconds):.0f}",
        "Cores": f"{later.get_increase(earlier, 'cpu_seconds') / duration:.2f}",
    } | {
        title: f"{later.get_increase(earlier, name) / duration / offered_rate:.2f}" for title, name in COUNTERS.items()
    }


def find_recovery_seconds(phase: dict[str, Any], fault_end_unix_seconds: float) -> float | None:
    """Returns the time from the fault's end to the first of three consecutive recovered seconds, or None."""
    seconds = phase["seconds"]
    baseline = statistics.median(get_percentile(second, "p99_ms") for second in seconds[: BASELINE_SECONDS - 1])
    is_recovered = [
        get_percentile(second, "p99_ms") <= MAX_LATENCY_FACTOR * baseline
        and second["writes"]["failure_count"] <= MAX_FAILURE_SHARE * phase["target_rate"]
        for second in seconds
    ]
    fault_end = fault_end_unix_seconds - phase["start_unix_seconds"]
    starts = (index for index in range(int(fault_end), len(seconds) - 2) if all(is_recovered[index : index + 3]))
    return next((round(max(index - fault_end, 0), 1) for index in starts), None)


def measure_fault(arguments: argparse.Namespace, fault: str) -> dict[str, Any]:
    helper_count = min(arguments.helper_cores, len(CORES) - 1) // 2
    node_cores = CORES[: len(CORES) - 2 * helper_count]
    emulator_cores, client_cores = CORES[len(node_cores) :][:helper_count], CORES[len(node_cores) :][helper_count:]
    cores = CoreAssignment(
        [{node_cores[index % len(node_cores)]} for index in range(arguments.nodes)], set(client_cores or CORES)
    )
    options = {name: getattr(arguments, name) for name in ("workload", "rate", "speculation", "token_aware")}
    options |= {"records": 20_000, "connections": 1, "attempts": 3, "warmup": "4s", "duration": "10m"}
    options |= {"allow_failures": True, "concurrency": 1000 if arguments.rate else 8192}
    with open_tidemark(
        arguments.directory, cores, wan="reference", loop_count=1, memory_mib=256, binary=arguments.binary
    ) as cluster:
        emulator_pid = json.loads(cluster.run_local("status", "--json").stdout)["wan_emulator_pid"]
        pin_process(emulator_pid, set(emulator_cores or CORES))
        pin_nodes(cluster, cores)
        time.sleep(arguments.settling_seconds)
        east_indexes = [node.index for node in cluster.nodes if node.region == "east"]
        indexes = east_indexes[: max(3, len(east_indexes) // 10)]
        inject_fault, end_fault = FAULTS[fault]
        with open_load_generator(cluster.cql_port, options, cpu_set=cores.client) as load:
            load.wait_until_measuring()
            samples = [take_sample(cluster, []), *take_samples(cluster, BASELINE_SECONDS, BASELINE_SECONDS, [])]
            inject_fault(cluster, *indexes)
            samples += take_samples(cluster, arguments.fault_seconds, arguments.interval_seconds, indexes)
            end_fault(cluster, *indexes)
            fault_end_unix_seconds = time.time()
            if fault == "kill":
                pin_nodes(cluster, cores)
            samples += take_samples(cluster, arguments.seconds, arguments.interval_seconds, [])
            phase = load.finish_load()["phases"][0]
    rows = [summarize_interval(phase, *pair) for pair in pairwise(samples)]
    recovery_seconds = find_recovery_seconds(phase, fault_end_unix_seconds)
    print_figures(*rows)
    print(f"{fault}:", "no recovery" if recovery_seconds is None else f"recovered after {recovery_seconds} s")
    return {"fault": fault, "recovery_seconds": recovery_seconds, "timeline": rows, "phase": phase}


def main() -> None:
    parser = create_parser(__doc__, "overload-recovery")
    parser.add_argument("--nodes", type=int, default=30)
    parser.add_argument("--helper-cores", type=int, default=4, help="half for the WAN emulator, half for the client")
    parser.add_argument("--rate", type=int, default=26_000, help="requests per second; 0 measures the capacity")
    parser.add_argument("--workload", default="update:zipf")
    parser.add_argument("--speculation", default="200ms", help="the client's delay before a further attempt")
    parser.add_argument("--token-aware", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=["pause", "kill", "partition"])
    parser.add_argument("--settling-seconds", type=float, default=4, help="for the first timestamp epoch")
    parser.add_argument("--fault-seconds", type=float, default=5)
    parser.add_argument("--seconds", type=float, default=15, help="after the fault")
    parser.add_argument("--interval-seconds", type=float, default=2.5, help="of the timeline")
    arguments = parser.parse_args()
    save_report(arguments, {"faults": [measure_fault(arguments, fault) for fault in arguments.faults]})


if __name__ == "__main__":
    main()
