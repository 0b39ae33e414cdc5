"""Measures the start time of a local cluster, and the memory, CPU and peer traffic of each of its idle nodes."""

import argparse
import re
import statistics
import subprocess
import time
from collections import Counter
from pathlib import Path

from bench.machine import create_parser, open_data_directory, read_resident_mib, save_report
from support.cluster import LocalCluster, open_cluster

# The connections of the start-up close after 15 idle seconds.
SETTLE_SECONDS = 20


def read_cpu_seconds(cluster: LocalCluster) -> list[float]:
    paths_by_node = [Path(f"/proc/{node.pid}/task").glob("*/schedstat") for node in cluster.nodes]
    return [sum(int(path.read_text().split()[0]) for path in paths) / 1e9 for paths in paths_by_node]


def read_sent_bytes(cluster: LocalCluster) -> list[float]:
    """Returns the payload that each node has sent on its open TCP connections to peers."""
    port = cluster.cql_port + 1
    command = ["ss", "--tcp", "--info", "--numeric", "--oneline", f"sport = :{port} or dport = :{port}"]
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    sent_bytes: Counter[str] = Counter()
    for host, byte_count in re.findall(r"^ESTAB +\d+ +\d+ +([\d.]+):.* bytes_sent:(\d+)", output, re.MULTILINE):
        sent_bytes[host] += int(byte_count)
    assert len(sent_bytes) == len(cluster.nodes), f"ss reports the connections of {len(sent_bytes)} nodes"
    return [sent_bytes[node.cql_host] for node in cluster.nodes]


def measure_cluster(node_count: int, arguments: argparse.Namespace) -> dict[str, list[float]]:
    with open_data_directory(arguments.directory) as directory, open_cluster(directory) as cluster:
        start_time = time.monotonic()
        cluster.start("--direct", node_count=node_count, loop_count=1, memory_mib=None, binary=arguments.binary)
        start_seconds = time.monotonic() - start_time
        time.sleep(SETTLE_SECONDS)
        samples = []
        for pause_seconds in (arguments.duration, 0):
            samples.append((time.monotonic(), read_cpu_seconds(cluster), read_sent_bytes(cluster)))
            time.sleep(pause_seconds)
        (first_time, first_cpu, first_bytes), (last_time, last_cpu, last_bytes) = samples
        seconds = last_time - first_time
        return {
            "start_seconds": [start_seconds],
            "resident_mib": [read_resident_mib(node) for node in cluster.nodes],
            "core_percent": [100 * (last - first) / seconds for first, last in zip(first_cpu, last_cpu, strict=True)],
            "sent_bytes_per_second": [(b - a) / seconds for a, b in zip(first_bytes, last_bytes, strict=True)],
        }


def main() -> None:
    parser = create_parser(__doc__, "idle")
    parser.add_argument("--nodes", type=int, nargs="+", default=[30, 300], help="cluster sizes")
    parser.add_argument("--duration", type=int, default=20, help="seconds to measure")
    arguments = parser.parse_args()

    results = {}
    for node_count in arguments.nodes:
        results[node_count] = measure_cluster(node_count, arguments)
        for name, values in results[node_count].items():
            print(f"{node_count} nodes, {name}: median {statistics.median(values):.2f}, max {max(values):.2f}")
    save_report(arguments, {"results": results})


if __name__ == "__main__":
    main()
