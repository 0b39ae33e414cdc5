"""Upgrades, rollbacks and a finalization, with real binaries and under verified load."""

import itertools
from dataclasses import dataclass
from pathlib import Path

from support.cluster import LocalCluster
from support.load_generator import start_load
from support.releases import (
    NEW_FORMAT,
    NEW_RELEASE,
    OLD_FORMAT,
    PREVIOUS_RELEASE,
    check_logs,
    finalize_upgrade,
    get_old_binary,
    inspect_directory,
    read_active_format,
    read_upgrade_status,
    replace_binary,
    start_old_cluster,
    upgrade_to_old_format,
)
from support.schema_workload import SchemaWorkload
from support.waiting import wait_until

INDEXES = [0, 1, 2]


@dataclass(frozen=True)
class Phase:
    """Changes the nodes' releases, and then changes tables while one node is killed and another loses its disk."""

    releases: list[str]  # By node index.
    wiped_index: int
    is_finalized: bool = False


class UpgradeScenario:
    """The first table dates from format 1."""

    def __init__(self, cluster: LocalCluster, new_binary: Path) -> None:
        self._cluster = cluster
        self._binaries = {PREVIOUS_RELEASE: get_old_binary(), NEW_RELEASE: new_binary}
        self._releases = [PREVIOUS_RELEASE for _ in INDEXES]
        self._active_format = OLD_FORMAT
        self._victims = itertools.cycle(INDEXES)
        start_old_cluster(cluster, initial_format=1)
        self._workload = SchemaWorkload(cluster)
        self._workload.write_rows(self._workload.add_table(0), 0)
        self._workload.add_converted_key(0)
        upgrade_to_old_format(cluster)

    def run_scenario(self, phases: list[Phase]) -> None:
        self._workload.change_tables([0])
        with start_load(self._cluster, rate=300, allow_failures=True) as load:
            for phase in phases:
                if phase.is_finalized:
                    finalize_upgrade(self._cluster)
                    self._active_format = NEW_FORMAT
                self._run_phase(phase.releases, phase.wiped_index)
            load.finish_load()
        self._cluster.verify_replicas()
        self._cluster.stop()
        for node in self._cluster.nodes:
            names = [store["name"] for store in inspect_directory(node.data_directory)["stores"]]
            assert {name[-3:] for name in names} == {"-f1", "-f2"}

    def _run_phase(self, releases: list[str], wiped_index: int) -> None:
        cluster, workload = self._cluster, self._workload
        for index in INDEXES:
            if releases[index] != self._releases[index]:
                replace_binary(cluster, index, self._binaries[releases[index]])
                check_logs(cluster)
        self._releases = releases
        if len(set(releases)) > 1:
            assert cluster.run_admin("upgrade", "finalize", index=releases.index(NEW_RELEASE), check=False).returncode
        newest_index = releases.index(NEW_RELEASE) if NEW_RELEASE in releases else 0
        workload.add_converted_key(newest_index)
        workload.add_expiring_row(newest_index)
        workload.check_tables(INDEXES)

        workload.change_tables(INDEXES)
        for index in INDEXES:
            cluster.run_admin("compact", index=index)
        # The killed node has table files and an unflushed log, and misses schema changes.
        killed_index = next(self._victims)
        cluster.kill_nodes(killed_index)
        workload.change_tables([index for index in INDEXES if index != killed_index])
        cluster.restart_nodes(killed_index)
        cluster.wait_until_serving()
        cluster.wipe_disk(wiped_index)
        cluster.restart_nodes(wiped_index, wait=False)
        wait_until(lambda: self._is_serving(wiped_index), f"node {wiped_index} is rebuilt", timeout_seconds=180)

        workload.check_tables(INDEXES)
        assert [node["release"] for node in read_upgrade_status(cluster)["nodes"]] == releases
        assert {read_active_format(cluster, index) for index in INDEXES} == {self._active_format}

    def _is_serving(self, index: int) -> bool:
        check_logs(self._cluster)
        return self._cluster.read_status()[index].state == "serving"
