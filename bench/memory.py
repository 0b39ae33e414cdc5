"""Runs uniform updates and reads on three nodes that each hold ten times their memory limit.

The table files are evicted from the page cache every second, so reads cannot use the rest of the machine's memory.
Exits with 1 if a node exceeds its limit, a request of the open loop fails, or a second has no successful write.
"""

import argparse
import os
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from bench.machine import assign_cores, create_parser, open_tidemark, print_figures, read_resident_mib, save_report
from support.cluster import LocalCluster, Node
from support.load_generator import open_load_generator

RECORD_BYTES = 400
UPDATE_BYTES = 66
EVICTION_INTERVAL_SECONDS = 1
LOAD_TIMEOUT_SECONDS = 4 * 3600


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__, "memory")
    parser.add_argument("--memory-mib", type=int, default=256, help="limit per node")
    parser.add_argument("--data-factor", type=float, default=10, help="bytes of values per byte of the limit")
    parser.add_argument("--cores-per-node", type=int, default=2, help="pinned")
    parser.add_argument("--rate", type=int, default=20_000, help="requests/s, half of them updates")
    parser.add_argument("--duration", type=int, default=1800, help="measured seconds")
    return parser.parse_args()


def list_table_files(node: Node) -> list[Path]:
    return list(node.data_directory.rglob("*.sst"))


@contextmanager
def evict_table_files(nodes: list[Node]) -> Iterator[None]:
    is_stopped = threading.Event()

    def run_evictions() -> None:
        while not is_stopped.wait(EVICTION_INTERVAL_SECONDS):
            for path in (path for node in nodes for path in list_table_files(node)):
                with suppress(FileNotFoundError), open(path, "rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    thread = threading.Thread(target=run_evictions)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def take_peak_memory_mib(nodes: list[Node]) -> int:
    """Returns the highest peak resident set size among `nodes` since the previous call."""
    peak_mib = max(read_resident_mib(node, "VmHWM") for node in nodes)
    for node in nodes:
        Path(f"/proc/{node.pid}/clear_refs").write_text("5")
    return round(peak_mib)


def read_log_position(cluster: LocalCluster) -> float:
    """Returns the mean over the nodes, or 0 for a release without the metric."""
    pages = [cluster.fetch_admin_page("/metrics", node.index) for node in cluster.nodes]
    lines = (line for page in pages for line in page.splitlines() if line.startswith("tidemark_log_end_position_bytes"))
    return sum(float(line.split()[-1]) for line in lines) / len(pages)


def summarize_loading(loading: dict[str, Any]) -> dict[str, Any]:
    return {
        "loading_writes_per_second": round(loading["requests_per_second"]),
        "loading_failure_count": loading["writes"]["failure_count"],
        "loading_min_writes_in_one_second": get_min_write_count(loading),
        "loading_write_max_ms": loading["writes"]["max_ms"],
    }


def get_min_write_count(phase: dict[str, Any]) -> int:
    """Ignores the last second, which is incomplete."""
    return min((second["writes"]["count"] for second in phase["seconds"][:-1]), default=phase["writes"]["count"])


def summarize_phase(phase: dict[str, Any], node_count: int, log_bytes: float) -> dict[str, Any]:
    writes, reads = phase["writes"], phase["reads"]
    written_bytes_per_update = phase["server"]["disk_written_bytes"] / node_count / writes["count"]
    return {
        "requests_per_second": round(phase["requests_per_second"]),
        "requests_per_cpu_second": round(phase["requests_per_cpu_second"]),
        "failure_count": writes["failure_count"] + reads["failure_count"],
        "read_p50_ms": reads["p50_ms"],
        "read_p99_ms": reads["p99_ms"],
        "write_p50_ms": writes["p50_ms"],
        "write_p99_ms": writes["p99_ms"],
        "write_max_ms": writes["max_ms"],
        "min_writes_in_one_second": get_min_write_count(phase),
        "written_bytes_per_update_and_node": round(written_bytes_per_update),
        "log_bytes_per_update_and_node": round(log_bytes / writes["count"]),
        "write_amplification": round(written_bytes_per_update / UPDATE_BYTES, 1),
    }


def main() -> None:
    arguments = parse_arguments()
    cores = assign_cores(3, arguments.cores_per_node)
    node_options = {"binary": arguments.binary, "loop_count": arguments.cores_per_node}
    with open_tidemark(
        arguments.directory, cores, "--direct", memory_mib=arguments.memory_mib, **node_options
    ) as cluster:
        options = {
            "workload": "mixed:uniform",
            "records": int(arguments.data_factor * (arguments.memory_mib << 20) / RECORD_BYTES),
            "rate": arguments.rate,
            "warmup": "10s",
            "duration": f"{arguments.duration}s",
            "stage_timeout": f"{LOAD_TIMEOUT_SECONDS}s",
            "server_pids": ",".join(str(node.pid) for node in cluster.nodes),
            "allow_failures": True,
        }
        with open_load_generator(cluster.cql_port, options, cpu_set=cores.client) as load:
            load.wait_until_measuring(LOAD_TIMEOUT_SECONDS)
            loading_memory_mib = take_peak_memory_mib(cluster.nodes)
            print(f"{load.read_output()}Peak memory while loading: {loading_memory_mib} MiB", flush=True)
            log_position = read_log_position(cluster)
            with evict_table_files(cluster.nodes), suppress(subprocess.TimeoutExpired):
                load.process.wait(arguments.duration)
            report = load.wait_for_report()
        figures = summarize_phase(report["phases"][0], len(cluster.nodes), read_log_position(cluster) - log_position)
        figures |= summarize_loading(report["loads"][0])
        figures["peak_memory_while_loading_mib"] = loading_memory_mib
        figures["peak_memory_mib"] = take_peak_memory_mib(cluster.nodes)
        cluster.stop()
        figures["table_mib"] = sum(path.stat().st_size for path in list_table_files(cluster.nodes[0])) >> 20
    print_figures(*({"figure": name, "value": value} for name, value in figures.items()))
    save_report(arguments, {**figures, "load_report": report})
    if max(loading_memory_mib, figures["peak_memory_mib"]) > arguments.memory_mib:
        sys.exit(f"a node exceeded memory_limit_mib={arguments.memory_mib}")
    if figures["failure_count"] > 0 or figures["min_writes_in_one_second"] == 0:
        sys.exit("requests failed or stalled")


if __name__ == "__main__":
    main()
