"""A local cluster whose nodes all run with a faulty disk and an adjustable wall clock."""

import json
import time
import urllib.request
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Protocol

from support.cluster import LocalCluster, join_indexes
from support.faulty_disk import FaultyDisk
from support.recovery import read_unready_reason, run_recover
from support.waiting import wait_until
from support.wall_clock import WallClock

RECOVERY_TIMEOUT_SECONDS = 180
OPERATOR_DELAY_SECONDS = 30
# By region index: the delay each way on its WAN links, for round trips of 2, 10 and 12 ms.
CLOSE_DELAYS_MS = {0: 1, 2: 5}


class Clients(Protocol):
    """The clients that record a history. Each node has its own."""

    def add_host(self, cql_host: str) -> None: ...

    def remove_host(self, cql_host: str) -> None: ...

    def record_note(self, text: str) -> None: ...


class FaultyCluster:
    """Tracks what faults have to know of each other.

    Invariant: at most one node, damaged_index, has a disk that may lack acknowledged data.
    """

    def __init__(
        self, cluster: LocalCluster, clients: Clients, binaries: Sequence[Path], has_close_regions: bool = False
    ) -> None:
        """`binaries` are the releases that nodes may run, starting with the one that they run now."""
        self.cluster = cluster
        self.clients = clients
        self.binaries = binaries
        self.initial_binary = binaries[0]
        self.binary_by_index: dict[int, Path] = {}
        self.member_indexes: list[int] = []
        # Nodes that are being removed. They are no members, and exit when their replicas have moved.
        self.leaving_indexes: list[int] = []
        self.disks: dict[int, FaultyDisk] = {}
        self.clocks: dict[int, WallClock] = {}
        # The nodes that a fault controls at present.
        self.busy_indexes: set[int] = set()
        self.damaged_index: int | None = None
        # Whether the damaged node may be serving without having noticed its damage.
        self.is_damage_latent = False
        self.disk_copies: dict[int, Path] = {}
        self._accepted_report_counts: dict[int, int] = {}
        self._has_close_regions = has_close_regions
        self.add_members(*(node.index for node in cluster.nodes))

    def add_members(self, *indexes: int) -> None:
        """Restarts running nodes with the libraries that inject faults, and starts their clients."""
        for index in indexes:
            self.member_indexes.append(index)
            self.binary_by_index[index] = self.binaries[0]
            self.disks[index] = FaultyDisk(self.cluster, index)
            self.clocks[index] = WallClock(self.cluster.nodes[index])
            self._accepted_report_counts[index] = 0
        self._delay_links(*indexes)
        self.start_nodes(*indexes)
        for index in indexes:
            self.clients.add_host(self.cluster.nodes[index].cql_host)

    def start_nodes(self, *indexes: int) -> None:
        """Stops those that run with SIGTERM first."""

        def start_node(index: int) -> None:
            disk, clock = self.disks[index].make_environment(), self.clocks[index].make_environment()
            environment = {**disk, **clock, "LD_PRELOAD": f"{disk['LD_PRELOAD']}:{clock['LD_PRELOAD']}"}
            self.cluster.restart_nodes(index, binary=self.binary_by_index[index], environment=environment, wait=False)

        with ThreadPoolExecutor(len(indexes)) as executor:
            list(executor.map(start_node, indexes))

    def heal_links(self) -> None:
        """Ends all partitions, and keeps the delays between close regions."""
        self.cluster.heal_partitions()
        self._delay_links(*self.member_indexes, *self.leaving_indexes)

    def _delay_links(self, *indexes: int) -> None:
        for region_index, delay_ms in CLOSE_DELAYS_MS.items() if self._has_close_regions else []:
            if nodes := join_indexes(tuple(index for index in indexes if index % 3 == region_index)):
                self.cluster.run_local("degrade", "--nodes", nodes, "--delay", delay_ms, "--wan-only")

    def list_idle_nodes(self) -> list[int]:
        return [index for index in self.member_indexes if index not in self.busy_indexes]

    def is_ready(self, index: int) -> bool:
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            opener.open(self.cluster.nodes[index].admin_url + "/ready", timeout=10).close()
        except OSError:
            return False
        return True

    def is_membership_settled(self) -> bool:
        result = self.cluster.run_admin("node", "status", "--json", index=self.member_indexes[0], check=False)
        return result.returncode == 0 and json.loads(result.stdout)["is_settled"]

    def count_lost_disk_reports(self, index: int) -> int:
        return self.cluster.nodes[index].log_file.read_text(errors="replace").count("will be moved to")

    def has_reported_lost_disk(self, index: int) -> bool:
        return self.count_lost_disk_reports(index) > self._accepted_report_counts[index]

    def check_nodes(self) -> None:
        """Fails if a node exited by itself, or discarded an intact disk. No fault may be active."""
        nodes = self.cluster.read_status()
        for index in self.member_indexes:
            assert nodes[index].state != "stopped", f"node {index} exited by itself"
            assert index == self.damaged_index or not self.has_reported_lost_disk(index), (
                f"node {index} discarded an intact disk"
            )

    def needs_operator(self) -> bool:
        """After a power loss, a replica needs both peers. One without its disk waits for it in turn."""
        if self.damaged_index is None:
            return False
        damage_reason = read_unready_reason(self.cluster, self.damaged_index)
        if "(joining)" not in damage_reason and "too few other replicas vote" not in damage_reason:
            return False
        return any(self.disks[index].has_lost_power for index in self.list_nodes_awaiting_lost_disk())

    def list_nodes_awaiting_lost_disk(self) -> list[int]:
        if self.damaged_index is None:
            return []
        reason = f"(verifying) and wait for node {self.cluster.nodes[self.damaged_index].node_id};"
        return [index for index in self.member_indexes if reason in read_unready_reason(self.cluster, index)]

    def wait_until_recovered(self) -> None:
        """Waits until every node is ready and no replica moves. No fault may be active."""
        damaged_index, operator_time = self.damaged_index, time.monotonic() + OPERATOR_DELAY_SECONDS
        # Read first, so that the readiness below follows the report.
        if damaged_index is not None and self.has_reported_lost_disk(damaged_index):
            self.is_damage_latent = False

        def are_all_ready() -> bool:
            self.check_nodes()
            if time.monotonic() > operator_time and self.needs_operator():
                self.clients.record_note("running `tidemark recover`")
                run_recover(self.cluster, "--yes", index=self.member_indexes[0])
            return self.is_membership_settled() and all(self.is_ready(index) for index in self.member_indexes)

        wait_until(are_all_ready, "every node is ready", RECOVERY_TIMEOUT_SECONDS)
        for disk in self.disks.values():
            disk.has_lost_power = False
        while self.leaving_indexes:
            self.clients.remove_host(self.cluster.nodes[self.leaving_indexes.pop()].cql_host)
        if damaged_index is not None and not self.is_damage_latent:
            self._accepted_report_counts[damaged_index] = self.count_lost_disk_reports(damaged_index)
            self.damaged_index = None
