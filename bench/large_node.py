"""Runs the main job on three nodes that hold 25 times as much data as their memory, page cache included.

By default all nodes run on this machine. For three machines, copy a CA from `tidemark certificates` to each, and start
this module on each with the same --hosts and its own --index. The first machine also runs the client and reports.
"""

import argparse
import os
import signal
import socket
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from bench.capacity import measure_seconds
from bench.host_nodes import CassandraNode, HostNode, TidemarkNode
from bench.machine import create_parser, open_data_directory, print_figures, save_report
from bench.node_monitor import TICKS_PER_SECOND
from bench.storage_counters import (
    Counters,
    Samples,
    compute_rates,
    evict_table_files,
    list_table_files,
    read_io_counters,
    sample_counters,
)
from support.cassandra_cluster import list_loopback_hosts
from support.load_generator import open_load_generator

ROW_BYTES = 400
EVENTS_PER_STREAM = 50
EVENT_FRACTION = 0.2
MAIN_PHASE_COUNT = 10
# The smallest memory limit or heap. If the process exceeds its share, the page cache still gets this fraction of it.
MIN_PROCESS_MIB = {"tidemark": 128, "cassandra-group": 2048}
MIN_PAGE_CACHE_FRACTION = 0.25
PROGRESS_INTERVAL_SECONDS = 60


def read_kibibytes(path: Path, field: str) -> int:
    return int(path.read_text().partition(f"\n{field}:")[2].split()[0])


def measure_table_bytes(directory: Path) -> int:
    size_bytes = 0
    for path in list_table_files(directory):
        with suppress(FileNotFoundError):  # A compaction has removed it.
            size_bytes += path.stat().st_size
    return size_bytes


class NodeSampler:
    """Reads a node's counters, and evicts its table files whenever it and the page cache outgrow `memory_mib`."""

    def __init__(self, node: HostNode, memory_mib: float) -> None:
        self._node = node
        self._memory_mib = memory_mib
        self._evicted_cache_kib = read_kibibytes(Path("/proc/meminfo"), "Cached")
        self._evicted_read_bytes = 0.0
        self._progress_time = 0.0
        device = node.directory.stat().st_dev
        self._device_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")

    def _limit_page_cache(self, counters: Counters) -> None:
        allowed_mib = max(self._memory_mib - counters["resident_mib"], self._memory_mib * MIN_PAGE_CACHE_FRACTION)
        # Other processes can shrink the machine's page cache, so the node's reads are a lower bound of its growth.
        growth_kib = read_kibibytes(Path("/proc/meminfo"), "Cached") - self._evicted_cache_kib
        if max(growth_kib, (counters["read_bytes"] - self._evicted_read_bytes) / 1024) > allowed_mib * 1024:
            evict_table_files(self._node.directory)
            self._evicted_cache_kib = read_kibibytes(Path("/proc/meminfo"), "Cached")
            self._evicted_read_bytes = counters["read_bytes"]

    def read_counters(self) -> Counters:
        process_path = Path(f"/proc/{self._node.process.pid}")
        fields = (process_path / "stat").read_text().rpartition(")")[2].split()
        counters = read_io_counters(process_path) | self._node.read_store_counters()
        counters["cpu_seconds"] = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
        counters["resident_mib"] = read_kibibytes(process_path / "status", "VmRSS") / 1024
        if self._device_path.exists():
            counters["device_reads"] = float(self._device_path.read_text().split()[0])
        self._limit_page_cache(counters)
        if time.monotonic() > self._progress_time:
            self._progress_time = time.monotonic() + PROGRESS_INTERVAL_SECONDS
            print(time.strftime("%X"), f"table_bytes={measure_table_bytes(self._node.directory)}", counters, flush=True)
        return counters


def make_load_options(arguments: argparse.Namespace) -> dict[str, object]:
    row_count = arguments.megabytes * 1e6 / ROW_BYTES
    return {
        "host": arguments.hosts[0],
        "records": round(row_count * (1 - EVENT_FRACTION)),
        "streams": round(row_count * EVENT_FRACTION / EVENTS_PER_STREAM),
        "workload": "main," * MAIN_PHASE_COUNT + "read,read:uniform",
        "regions": "east",
        "rate": arguments.rate,
        "warmup": "1s",
        "duration": f"{arguments.duration / MAIN_PHASE_COUNT}s",
        "concurrency": 1024,
        "stage_timeout": "24h",
        "allow_failures": True,
        "read_back": False,
    }


def summarize_phase(phase: dict[str, Any], samples: Samples) -> dict[str, Any]:
    rates = compute_rates(samples, phase)
    read_rate, write_rate = (phase[kind]["count"] / phase["duration_seconds"] for kind in ("reads", "writes"))

    def divide_rate(name: str, request_rate: float) -> object:
        return round(rates[name] / request_rate, 2) if name in rates and request_rate else "-"

    return {
        "Workload": phase["workload"],
        "Failures": phase["reads"]["failure_count"] + phase["writes"]["failure_count"],
        "Write p99, ms": phase["writes"]["p99_ms"],
        "Read p99, ms": phase["reads"]["p99_ms"],
        "Blocks/read": divide_rate("disk_reads_total", read_rate),
        "Device reads/read": divide_rate("device_reads", read_rate),
        "Read bytes/read": divide_rate("read_bytes", read_rate),
        "Table bytes/write": divide_rate("written_bytes_total", write_rate),
        "Written bytes/write": divide_rate("write_bytes", write_rate),
        "CPU µs/request": divide_rate("cpu_seconds", (read_rate + write_rate) / 1e6),
    }


def measure_workloads(node: HostNode, sampler: NodeSampler, arguments: argparse.Namespace) -> dict[str, Any]:
    options = make_load_options(arguments) | node.load_options
    with (
        sample_counters(sampler.read_counters) as samples,
        open_load_generator(arguments.cql_port, options, node.credentials) as load,
    ):
        report = load.wait_for_report(check=False)
        print(load.read_output())
    loaded = next(counters for second, counters in samples if second >= report["phases"][0]["start_unix_seconds"])
    data_bytes = arguments.megabytes * 1e6
    figures = {
        "Wrong answers": report["violation_count"],
        "Load, s": round(sum(phase["duration_seconds"] for phase in report["loads"])),
        "Written/data in the load": round(loaded["write_bytes"] / data_bytes, 1),
        "Disk/data": round(measure_table_bytes(node.directory) / data_bytes, 2),
        "Peak resident MiB": round(max(counters["resident_mib"] for _, counters in samples)),
    }
    return {"phases": [summarize_phase(phase, samples) for phase in report["phases"]], "node": figures}


def measure_restart(node: HostNode) -> float:
    node.kill_process()
    evict_table_files(node.directory)
    node.start_process()
    return round(measure_seconds(node.wait_until_serving), 2)


def measure_scrub(node: TidemarkNode, sampler: NodeSampler) -> dict[str, object]:
    """`verify` computes the digests of one pass of the scrub, without its pauses."""
    with sample_counters(sampler.read_counters) as samples:
        is_equal = node.run_admin("verify", "--retry-seconds=60")
    (start_time, start), (end_time, end) = samples[0], samples[-1]
    return {
        "Replicas equal": is_equal,
        "Verify, s": round(end_time - start_time),
        "Scrub, CPU s/GB": round((end["cpu_seconds"] - start["cpu_seconds"]) / end["disk_bytes"] * 1e9, 1),
    }


def measure_node(node: HostNode, arguments: argparse.Namespace) -> None:
    node.found_cluster()
    sampler = NodeSampler(node, arguments.memory_mib)
    results = measure_workloads(node, sampler, arguments)
    print_figures(*results["phases"])
    try:
        results["node"]["Restarts, s"] = [measure_restart(node) for _ in range(3)]
        if isinstance(node, TidemarkNode):
            results["node"] |= measure_scrub(node, sampler)
    finally:
        print_figures(results["node"])
        save_report(arguments, results)


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__, "large_node")
    parser.add_argument("--system", choices=list(MIN_PROCESS_MIB), default="tidemark", help="the database")
    parser.add_argument("--megabytes", type=int, default=20_000, help="of rows on each node")
    parser.add_argument("--data-per-memory", type=float, default=25, help="determines each node's memory")
    parser.add_argument("--rate", type=int, default=1400, help="requests/s, all through the first node")
    parser.add_argument("--loops", type=int, default=3, help="event loops per node")
    parser.add_argument("--duration", type=int, default=1800, help="seconds of the main job; reads alone add a fifth")
    parser.add_argument("--hosts", nargs=3, type=socket.gethostbyname, default=list_loopback_hosts(3), help="the nodes")
    parser.add_argument("--index", type=int, choices=range(3), help="of this machine in --hosts")
    parser.add_argument("--ca-directory", type=Path, help="has the ca.pem and ca.key that the machines share")
    parser.add_argument("--cql-port", type=int, default=9042, help="the next two ports are used too")
    arguments = parser.parse_args()
    if arguments.system == "tidemark" and arguments.index is not None and not arguments.ca_directory:
        parser.error("--index requires --ca-directory")
    arguments.memory_mib = round(arguments.megabytes * 1e6 / arguments.data_per_memory / 2**20)
    arguments.process_mib = max(arguments.memory_mib, MIN_PROCESS_MIB[arguments.system])
    return arguments


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments.output.parent.mkdir(parents=True, exist_ok=True)
    node_class = TidemarkNode if arguments.system == "tidemark" else CassandraNode
    with open_data_directory(arguments.directory) as directory, ExitStack() as stack:
        if node_class is TidemarkNode and not arguments.ca_directory:
            arguments.ca_directory = directory.with_name("ca")
            command = [arguments.binary, "certificates", "--dir", arguments.ca_directory, "--node", arguments.hosts[0]]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        indexes = range(3) if arguments.index is None else [arguments.index]
        nodes = [node_class(arguments, index, directory / f"node{index}") for index in indexes]
        for node in nodes:
            node.log_path.unlink(missing_ok=True)
            node.start_process()
            stack.callback(node.kill_process)
        if indexes[0] == 0:
            measure_node(nodes[0], arguments)
        else:
            print("Serving until SIGTERM.", flush=True)
            with suppress(KeyboardInterrupt):
                nodes[0].process.wait()


if __name__ == "__main__":
    main()
