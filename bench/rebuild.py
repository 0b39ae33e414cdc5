"""Erases one node's disk and measures how fast it is rebuilt from the other two while writes go on."""

import time

from bench.machine import assign_cores, create_parser, open_tidemark, pin_process, print_figures, save_report
from support.load_generator import open_load_generator
from support.waiting import wait_until

RECORD_BYTES = 400
LARGE_RECORD_BYTES = 1_000_000
ERASED_INDEX = 2


def main() -> None:
    parser = create_parser(__doc__, "rebuild")
    parser.add_argument("--megabytes", type=int, default=4000, help="of values on each node")
    parser.add_argument("--large", action="store_true", help="records of 1 MB instead of 400 bytes")
    parser.add_argument("--cores-per-node", type=int, default=8, help="and loops")
    parser.add_argument("--rate", type=int, default=5000, help="writes/s of 400-byte records; 100 times fewer if large")
    parser.add_argument("--wan", choices=["reference", "lossy"], help="instead of direct connections")
    arguments = parser.parse_args()

    size_bytes = arguments.megabytes * 1_000_000
    options: dict[str, object] = {
        "regions": "east,west",
        "duration": "24h",
        "allow_failures": True,
        "concurrency": 8192,
    }
    if arguments.large:
        options |= {"workload": "large-write", "large_records": size_bytes // LARGE_RECORD_BYTES}
        # 16 writes in flight. More of them time out on a busy disk, and their retries fill the log.
        options |= {"rate": arguments.rate // 100, "concurrency": 1024}
    else:
        options |= {"workload": "update:uniform", "records": size_bytes // RECORD_BYTES, "rate": arguments.rate}
    cores = assign_cores(3, arguments.cores_per_node)
    flag = f"--wan={arguments.wan}" if arguments.wan else "--direct"
    node_options = {"binary": arguments.binary, "loop_count": arguments.cores_per_node, "memory_mib": 2048}
    with (
        open_tidemark(arguments.directory, cores, flag, **node_options) as cluster,
        open_load_generator(cluster.cql_port, options, cpu_set=cores.client) as load,
    ):
        load.wait_until_measuring(3600)
        cluster.wipe_disk(ERASED_INDEX)
        start_time = time.monotonic()
        cluster.restart_nodes(ERASED_INDEX, wait=False)
        pin_process(cluster.read_status()[ERASED_INDEX].pid, cores.nodes[ERASED_INDEX])
        wait_until(lambda: cluster.fetch_admin_page("/ready", ERASED_INDEX), "the node is rebuilt", 3600, (OSError,))
        seconds = time.monotonic() - start_time
        (phase,) = load.finish_load()["phases"]
        cluster.verify_replicas()

    report = {
        "rebuild_seconds": round(seconds, 1),
        "megabytes_per_second": round(arguments.megabytes / seconds),
        "failed_write_count": phase["writes"]["failure_count"],
        "write_p99_ms": phase["writes"]["p99_ms"],
    }
    print_figures(report)
    save_report(arguments, {**report, "load": phase})


if __name__ == "__main__":
    main()
