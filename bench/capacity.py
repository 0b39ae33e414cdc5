"""Measures what docs/capacity.md extrapolates from: disk and memory per record, and the rates of repair."""

import re
import time
from collections.abc import Callable

from bench.machine import assign_cores, create_parser, open_tidemark, read_resident_mib, save_report
from support.cluster import LocalCluster
from support.load_generator import open_load_generator
from support.waiting import wait_until

RECORD_BYTES = 400


def read_metric(cluster: LocalCluster, index: int, name: str) -> float:
    """Returns the highest value of the metric's series."""
    page = cluster.fetch_admin_page("/metrics", index)
    return max(map(float, re.findall(rf"^tidemark_{name}\b\S* (\S+)$", page, re.MULTILINE)))


def measure_seconds(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return time.monotonic() - start_time


def load_records(cluster: LocalCluster, record_count: int) -> None:
    """Inserts new records through the nodes outside east."""
    options: dict[str, object] = {"records": record_count, "workload": "read", "warmup": "0s", "duration": "1s"}
    options |= {"rate": 100, "concurrency": 8192, "stage_timeout": "1h"}
    options |= {"host": cluster.nodes[1].cql_host, "regions": "west,europe"}
    with open_load_generator(cluster.cql_port, options) as load:
        load.wait_for_report()


def restart_first_node(cluster: LocalCluster) -> None:
    """Returns when its replicas vote and lack nothing."""
    cluster.restart_nodes(0, wait=False)
    cluster.wait_until_serving()
    wait_until(lambda: read_metric(cluster, 0, "replica_lag_seconds") == 0, "node 1 has caught up", 3600)


def main() -> None:
    parser = create_parser(__doc__, "capacity")
    parser.add_argument("--records", type=int, default=2_000_000, help=f"of {RECORD_BYTES} bytes")
    parser.add_argument("--memory-mib", type=int, default=2048, help="each node's limit")
    parser.add_argument("--wan", choices=["reference", "lossy", "none"], default="reference", help="the network")
    arguments = parser.parse_args()

    options = {"loop_count": 4, "memory_mib": arguments.memory_mib, "binary": arguments.binary, "wan": arguments.wan}
    with open_tidemark(arguments.directory, assign_cores(3, 8), **options) as cluster:
        results = {"empty_resident_mib": read_resident_mib(cluster.nodes[1])}
        cluster.kill_nodes(0)
        load_records(cluster, arguments.records)
        results["log_bytes_per_record"] = read_metric(cluster, 1, "log_retained_bytes") / arguments.records
        results["catch_up_seconds"] = measure_seconds(lambda: restart_first_node(cluster))
        results["peak_resident_mib"] = read_resident_mib(cluster.read_status()[0], "VmHWM")

        cluster.run_admin("compact", index=1)
        results["disk_bytes_per_record"] = read_metric(cluster, 1, "store_disk_bytes") / arguments.records
        cluster.wipe_disk(0)
        results["rebuild_seconds"] = measure_seconds(lambda: restart_first_node(cluster))
        results["rebuild_peak_resident_mib"] = read_resident_mib(cluster.read_status()[0], "VmHWM")
        cluster.restart_nodes(1)
        results["restarted_resident_mib"] = read_resident_mib(cluster.read_status()[1])
        cluster.verify_replicas(timeout_seconds=120)
    for name, value in results.items():
        print(f"{name}: {value:.1f}")
    save_report(arguments, {"results": results})


if __name__ == "__main__":
    main()
