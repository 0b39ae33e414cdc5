"""What the latency benchmarks share: their cluster, their load and the network's minimum."""

import argparse
import math
from collections.abc import Iterator
from contextlib import contextmanager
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
    parser.add_argument("--workload", default="mixed", help="mixed is half updates and half reads")
    parser.add_argument("--records", type=int, default=200_000, help="of 400 bytes")
    parser.add_argument("--tenants", type=int, default=100, help="keyspaces")
    parser.add_argument("--connections", type=int, default=2, help="per node")
    parser.add_argument("--any-node", action="store_true", help="route to random nodes instead of replicas")


@contextmanager
def open_wan_cluster(arguments: argparse.Namespace, *flags: str) -> Iterator[LocalCluster]:
    cores = assign_cores(arguments.nodes, arguments.cores_per_node)
    loop_count = arguments.loops or arguments.cores_per_node
    options = {"wan": arguments.wan, "binary": arguments.binary, "loop_count": loop_count}
    with open_tidemark(arguments.directory, cores, *flags, memory_mib=None, **options) as cluster:
        # The emulator stands for the network, so it must not take the nodes' cores.
        if "--direct" not in flags:
            pin_process(int((cluster.directory / "wan/pid").read_text().split()[0]), cores.client)
        yield cluster


@contextmanager
def open_wan_load(cluster: LocalCluster, arguments: argparse.Namespace, **options: object) -> Iterator[LoadGenerator]:
    options |= {name: getattr(arguments, name) for name in ("workload", "records", "tenants", "connections")}
    options |= {"token_aware": not arguments.any_node, "allow_failures": True, "concurrency": 8192, "warmup": "3s"}
    cores = assign_cores(arguments.nodes, arguments.cores_per_node)
    with open_load_generator(cluster.cql_port, options, cpu_set=cores.client) as load:
        yield load


def save_plot(figure: Figure, all_axes: list[Axes], arguments: argparse.Namespace) -> None:
    for axes in all_axes:
        axes.set_ylim(bottom=0)
        axes.grid(alpha=0.3)
    all_axes[0].legend(fontsize="small")
    path = arguments.output.with_suffix(".png")
    figure.savefig(path, dpi=110)
    print(f"Wrote {path}")
