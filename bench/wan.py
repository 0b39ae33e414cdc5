"""What the latency benchmarks share: their cluster, their load and the network's minimum."""

import argparse
import math
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from bench.machine import CORES, assign_cores, open_tidemark, pin_process
from support.cluster import LocalCluster
from support.load_generator import LoadGenerator, open_load_generator

ROUND_TRIP_MS = {
    "east": {"east": 0, "west": 60, "europe": 80},
    "west": {"east": 60, "west": 0, "europe": 140},
    "europe": {"east": 80, "west": 140, "europe": 0},
}
REGION_COLORS = {"east": "tab:blue", "west": "tab:orange", "europe": "tab:green"}


def get_minimum_ms(entry_region: str, failed_region: str | None = None) -> int:
    """The round trip to the second-nearest live replica, for a shard whose replica in `failed_region` is down."""
    return sorted(delay for region, delay in ROUND_TRIP_MS[entry_region].items() if region != failed_region)[1]


def get_latency_ms(summary: dict[str, Any], name: str) -> float:
    """A percentile that falls on a failed request is infinite."""
    return math.inf if summary[name] is None else summary[name]


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--nodes", type=int, default=9, help="cluster size")
    parser.add_argument("--wan", choices=["reference", "lossy", "none"], default="reference", help="the network")
    parser.add_argument("--cores-per-node", type=int, default=max(1, min(2, len(CORES) // 12)), help="pinned")
    parser.add_argument("--loops", type=int, help="event loops per node; by default one per core")
    parser.add_argument("--dedicated-cores", action="store_true", help="pin each loop and the log writer to one core")
    parser.add_argument("--busy-poll-micros", type=int, help="the configuration key busy_poll_micros")
    parser.add_argument("--polling-client", action="store_true", help="the load generator's -busy-poll")
    parser.add_argument("--workload", default="mixed", help="mixed is half updates and half reads")
    parser.add_argument("--warmup", type=int, default=8, help="unmeasured seconds before each rate")
    parser.add_argument("--records", type=int, default=200_000, help="of 400 bytes")
    parser.add_argument("--tenants", type=int, default=100, help="keyspaces")
    parser.add_argument("--connections", type=int, default=2, help="per node")
    parser.add_argument("--any-node", action="store_true", help="route to random nodes instead of replicas")


def restart_on_own_cores(cluster: LocalCluster, arguments: argparse.Namespace, *indexes: int) -> None:
    """Does not wait until the nodes serve. Each inherits the CPU affinity of this process."""
    for index in indexes:
        os.sched_setaffinity(0, assign_cores(arguments.nodes, arguments.cores_per_node).nodes[index])
        try:
            cluster.restart_nodes(index, wait=False)
        finally:
            os.sched_setaffinity(0, CORES)


def dedicate_cores(cluster: LocalCluster, arguments: argparse.Namespace, loop_count: int) -> None:
    cores = assign_cores(arguments.nodes, arguments.cores_per_node)
    for node, cpu_set in zip(cluster.nodes, cores.nodes, strict=True):
        if cpu_set & cores.client or len(cpu_set) <= loop_count:
            raise SystemExit(f"--dedicated-cores needs {loop_count + 1} separate cores for each node")
        key = f"dedicated_cores = {sorted(cpu_set)[: loop_count + 1]}\n"
        node.config_file.write_text(key + node.config_file.read_text())
    restart_on_own_cores(cluster, arguments, *range(arguments.nodes))
    cluster.wait_until_serving()


def split_client_cores(arguments: argparse.Namespace) -> tuple[list[int], set[int]]:
    """Returns the cores of the WAN emulator and of the load generator. With too few cores, both get all of them."""
    cores = sorted(assign_cores(arguments.nodes, arguments.cores_per_node).client)
    emulator_core_count = min(arguments.nodes, len(cores) - len(REGION_COLORS) * arguments.connections - 2)
    if arguments.wan == "none" or emulator_core_count < min(arguments.nodes, len(REGION_COLORS)):
        return cores, set(cores)
    return cores[:emulator_core_count], set(cores[emulator_core_count:])


def pin_emulator(pid: int, arguments: argparse.Namespace) -> None:
    """The emulator stands for the network, so nothing else may delay it. Its thread i relays to node i."""
    cores, _ = split_client_cores(arguments)
    pin_process(pid, set(cores))
    threads = sorted(Path(f"/proc/{pid}/task").iterdir(), key=lambda thread: int(thread.name))
    for index, thread in enumerate(thread for thread in threads if (thread / "comm").read_text() == "wan\n"):
        os.sched_setaffinity(int(thread.name), {cores[index % len(cores)]})


@contextmanager
def open_wan_cluster(arguments: argparse.Namespace, *flags: str) -> Iterator[LocalCluster]:
    cores = assign_cores(arguments.nodes, arguments.cores_per_node)
    loop_count = arguments.loops or arguments.cores_per_node
    options = {"wan": arguments.wan, "binary": arguments.binary, "loop_count": loop_count}
    if arguments.busy_poll_micros:
        options["config"] = {"busy_poll_micros": arguments.busy_poll_micros}
    with open_tidemark(arguments.directory, cores, *flags, memory_mib=None, **options) as cluster:
        if "--direct" not in flags:
            pin_emulator(int((cluster.directory / "wan/pid").read_text().split()[0]), arguments)
        if arguments.dedicated_cores:
            dedicate_cores(cluster, arguments, loop_count)
        yield cluster


@contextmanager
def open_wan_load(cluster: LocalCluster, arguments: argparse.Namespace, **options: object) -> Iterator[LoadGenerator]:
    options |= {name: getattr(arguments, name) for name in ("workload", "records", "tenants", "connections")}
    options |= {"token_aware": not arguments.any_node, "allow_failures": True, "concurrency": 8192}
    options |= {"busy_poll": arguments.polling_client, "warmup": f"{arguments.warmup}s"}
    with open_load_generator(cluster.cql_port, options, cpu_set=split_client_cores(arguments)[1]) as load:
        yield load


def save_plot(figure: Figure, all_axes: list[Axes], arguments: argparse.Namespace) -> None:
    for axes in all_axes:
        axes.set_ylim(bottom=0)
        axes.grid(alpha=0.3)
    all_axes[0].legend(fontsize="small")
    path = arguments.output.with_suffix(".png")
    figure.savefig(path, dpi=110)
    print(f"Wrote {path}")
