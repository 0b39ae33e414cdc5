"""Tidemark and Cassandra behind the same WAN emulator, with the same faults of one node."""

import argparse
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from bench.machine import assign_cores
from bench.systems import CASSANDRA_SYNC_MODES, CASSANDRA_TUNING, JVM_OPTIONS
from bench.wan import open_wan_cluster, restart_on_own_cores
from support.cassandra_cluster import CassandraCluster, open_cassandra
from support.cluster import BINARY, ROOT_DIRECTORY, LocalCluster

FAULTS = ("none", "slow-disk", "cpu", "jitter", "wan-cut", "pause", "kill", "region")
LINK_FAULTS = ("jitter", "wan-cut", "region")
# In the east, which is the nearest peer of both other regions.
FAULTY_INDEX = 3
DISK_IOPS = 20
CPU_PERCENT = 10
JITTER_MS = 50


class TidemarkTarget:
    def __init__(self, cluster: LocalCluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self._arguments = arguments

    @contextmanager
    def inject_fault(self, fault: str) -> Iterator[None]:
        with ExitStack() as stack:
            if fault in LINK_FAULTS:
                self._impair_links(fault)
                stack.callback(self.cluster.heal_partitions)
            elif fault != "none":
                self._impair_process(fault, stack)
            yield

    def _impair_links(self, fault: str) -> None:
        if fault == "jitter":
            self.cluster.degrade_nodes(FAULTY_INDEX, jitter=JITTER_MS)
        elif fault == "wan-cut":
            self.cluster.cut_wan_links(FAULTY_INDEX)
        else:
            region = self.cluster.nodes[FAULTY_INDEX].region
            self.cluster.partition_nodes(*(node.index for node in self.cluster.nodes if node.region == region))

    def wait_until_serving(self) -> None:
        self.cluster.wait_until_serving()

    def _impair_process(self, fault: str, stack: ExitStack) -> None:
        if fault == "slow-disk":
            self.cluster.degrade_nodes(FAULTY_INDEX, disk_iops=DISK_IOPS)
            stack.callback(self.cluster.heal_partitions)
        elif fault == "cpu":
            self.cluster.degrade_nodes(FAULTY_INDEX, cpu_percent=CPU_PERCENT)
            stack.callback(self.cluster.heal_partitions)
        elif fault == "pause":
            self.cluster.pause_nodes(FAULTY_INDEX)
            stack.callback(self.cluster.resume_nodes, FAULTY_INDEX)
        else:
            self.cluster.kill_nodes(FAULTY_INDEX)
            stack.callback(restart_on_own_cores, self.cluster, self._arguments, FAULTY_INDEX)


class CassandraTarget(TidemarkTarget):
    """Of `cluster`, only the WAN emulator runs."""

    def __init__(self, cluster: LocalCluster, arguments: argparse.Namespace, cassandra: CassandraCluster) -> None:
        super().__init__(cluster, arguments)
        self._cassandra = cassandra

    def wait_until_serving(self) -> None:
        self._cassandra.wait_until_serving()

    def _impair_process(self, fault: str, stack: ExitStack) -> None:
        pid = self._cassandra.pids[FAULTY_INDEX]
        if fault == "slow-disk":
            control = stack.enter_context((self.cluster.directory / "slow_disk").open("r+b"))
            os.pwrite(control.fileno(), (10**9 // DISK_IOPS).to_bytes(8, "little"), 0)
            stack.callback(os.pwrite, control.fileno(), bytes(8), 0)
        elif fault == "cpu":
            command = [str(BINARY), "local", "throttle", f"--pid={pid}", f"--cpu-percent={CPU_PERCENT}"]
            stack.callback(stack.enter_context(subprocess.Popen(command)).terminate)
        elif fault == "pause":
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
        else:
            os.kill(pid, signal.SIGKILL)
            stack.callback(self._cassandra.start_node, FAULTY_INDEX)


def make_cassandra_environment(cluster: LocalCluster, index: int) -> dict[str, str]:
    libraries = ["wan_redirect.so", *(["slow_disk.so"] if index == FAULTY_INDEX else [])]
    return {
        "LD_PRELOAD": " ".join(str(ROOT_DIRECTORY / "build/release" / name) for name in libraries),
        "SLOW_DISK_CONTROL": str(cluster.directory / "slow_disk"),
        "WAN_SOURCE_HOST": cluster.nodes[index].cql_host,
        "WAN_PEER_PORT": str(cluster.cql_port + 1),
        "WAN_PROXY_PORT": str(cluster.cql_port + 3),
    }


@contextmanager
def open_target(
    system: str, arguments: argparse.Namespace, cassandra_config: dict[str, str] | None = None
) -> Iterator[TidemarkTarget]:
    with open_wan_cluster(arguments) as cluster:
        if system == "tidemark":
            yield TidemarkTarget(cluster, arguments)
            return
        cluster.kill_nodes(*range(arguments.nodes))
        (cluster.directory / "slow_disk").write_bytes(bytes(8))
        # The default timeouts, after which a driver retries elsewhere.
        config = {key: value for key, value in CASSANDRA_TUNING.items() if not key.endswith("timeout")}
        with open_cassandra(
            cluster.directory / "cassandra",
            arguments.nodes,
            config | CASSANDRA_SYNC_MODES["cassandra-batch"] | (cassandra_config or {}),
            [*JVM_OPTIONS, f"-Xms{arguments.heap_mib}m", f"-Xmx{arguments.heap_mib}m"],
            assign_cores(arguments.nodes, arguments.cores_per_node).nodes,
            cluster.cql_port,
            [make_cassandra_environment(cluster, index) for index in range(arguments.nodes)],
        ) as cassandra:
            yield CassandraTarget(cluster, arguments, cassandra)
