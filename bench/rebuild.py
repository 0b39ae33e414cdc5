"""Erases one node's disk and measures how fast it is rebuilt from the other two while writes go on."""

import argparse
import os
import statistics
import time
from pathlib import Path
from typing import Any

from bench.machine import (
    assign_cores,
    create_parser,
    open_tidemark,
    pin_process,
    print_figures,
    read_resident_mib,
    save_report,
)
from bench.wan import get_latency_ms
from support.cluster import LocalCluster, Node
from support.load_generator import open_load_generator
from support.waiting import wait_until

RECORD_BYTES = 400
LARGE_RECORD_BYTES = 1_000_000
REGIONS = ["east", "west", "europe"]


def make_load_options(arguments: argparse.Namespace, cluster: LocalCluster, erased_index: int) -> dict[str, object]:
    size_bytes = arguments.megabytes * 1_000_000
    options: dict[str, object] = {
        "host": cluster.nodes[erased_index - 1].cql_host,
        "regions": ",".join(region for region in REGIONS if region != arguments.region),
        "shards": arguments.shards,
        "duration": "24h",
        "allow_failures": True,
    }
    if arguments.large:
        options |= {"workload": "large-write", "large_records": size_bytes // LARGE_RECORD_BYTES}
        # 16 writes in flight. More of them time out on a busy disk, and their retries fill the log.
        return options | {"rate": arguments.rate // 100, "concurrency": 1024}
    options |= {"workload": "update:uniform", "records": size_bytes // RECORD_BYTES}
    return options | {"rate": arguments.rate, "concurrency": 32768 if arguments.wan else 8192}


def read_costs(node: Node) -> dict[str, float]:
    """Returns what the node's process has used since its start."""
    tick_count = sum(map(int, Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()[11:13]))
    written_bytes = int(Path(f"/proc/{node.pid}/io").read_text().split("write_bytes:")[1].split()[0])
    return {
        "cpu_seconds": round(tick_count / os.sysconf("SC_CLK_TCK"), 1),
        "written_megabytes": written_bytes // 1_000_000,
        "peak_resident_mib": round(read_resident_mib(node, "VmHWM")),
    }


def summarize_p99(phase: dict[str, Any], region: str, first_second: float, last_second: float) -> str:
    """Returns the median and the worst second."""
    seconds = phase["regions"][region]["seconds"][int(first_second) : int(last_second) + 1]
    values = [get_latency_ms(second["writes"], "p99_ms") for second in seconds]
    return f"{statistics.median(values):.1f} ({max(values):.1f})"


def main() -> None:
    parser = create_parser(__doc__, "rebuild")
    parser.add_argument("--megabytes", type=int, default=4000, help="of values on each node")
    parser.add_argument("--large", action="store_true", help="records of 1 MB instead of 400 bytes")
    parser.add_argument("--shards", type=int, default=256, help="that hold the data; a node of 300 has 2 or 3")
    parser.add_argument("--cores-per-node", type=int, default=8, help="and loops")
    parser.add_argument("--memory-mib", type=int, default=2048, help="each node's limit")
    parser.add_argument("--rate", type=int, default=5000, help="writes/s of 400-byte records; 100 times fewer if large")
    parser.add_argument("--wan", choices=["reference", "lossy"], help="instead of direct connections")
    parser.add_argument("--region", choices=REGIONS, default="europe", help="of the erased node")
    parser.add_argument("--steady-seconds", type=int, default=8, help="of writes before each rebuild")
    parser.add_argument("--repeats", type=int, default=3, help="rebuilds")
    arguments = parser.parse_args()

    index = REGIONS.index(arguments.region)
    cores = assign_cores(3, arguments.cores_per_node)
    flag = f"--wan={arguments.wan}" if arguments.wan else "--direct"
    options = {"binary": arguments.binary, "loop_count": arguments.cores_per_node, "memory_mib": arguments.memory_mib}
    runs = []
    with open_tidemark(arguments.directory, cores, flag, **options) as cluster:
        load_options = make_load_options(arguments, cluster, index)
        with open_load_generator(cluster.cql_port, load_options, cpu_set=cores.client) as load:
            load.wait_until_measuring(3600)
            load_time = time.monotonic()
            for _ in range(arguments.repeats):
                cluster.wipe_disk(index)
                time.sleep(arguments.steady_seconds)
                start_time = time.monotonic()
                cluster.restart_nodes(index, wait=False)
                pin_process(cluster.read_status()[index].pid, cores.nodes[index])
                wait_until(lambda: cluster.fetch_admin_page("/ready", index), "the node is rebuilt", 3600, (OSError,))
                runs.append((start_time - load_time, time.monotonic() - load_time, read_costs(cluster.nodes[index])))
            time.sleep(1)
            (phase,) = load.finish_load()["phases"]
        cluster.verify_replicas()

    region = REGIONS[index - 1]
    rows = [
        {
            "rebuild_seconds": round(end - start, 1),
            "megabytes_per_second": round(arguments.megabytes / (end - start)),
            **costs,
            f"{region}_write_p99_ms_before": summarize_p99(
                phase, region, start - arguments.steady_seconds / 2, start - 1
            ),
            "during": summarize_p99(phase, region, start, end),
        }
        for start, end, costs in runs
    ]
    print_figures(*rows)
    print(f"Failed requests: {phase['failures'] or 'none'}")
    save_report(arguments, {"runs": rows, "load": phase})


if __name__ == "__main__":
    main()
