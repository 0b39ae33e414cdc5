"""old -> mixed -> old -> new -> old -> new -> finalize, with real binaries and under verified load."""

import itertools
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
)
from support.schema_workload import SchemaWorkload
from support.waiting import wait_until

INDEXES = [0, 1, 2]
NEWEST_STORE_FORMAT = 2


class UpgradeScenario:
    def __init__(
        self,
        cluster: LocalCluster,
        new_binary: Path,
        initial_format: int = OLD_FORMAT,
        old_release: str = PREVIOUS_RELEASE,
    ) -> None:
        self._cluster = cluster
        self._old_release = old_release
        self._binaries = {old_release: get_old_binary(old_release), NEW_RELEASE: new_binary}
        self._releases = [old_release for _ in INDEXES]
        self._initial_format = self._active_format = initial_format
        self._victims = itertools.cycle(INDEXES)
        start_old_cluster(cluster, initial_format, old_release)
        self._workload = SchemaWorkload(cluster)
        self._workload.add_table(0)

    def run_scenario(self) -> None:
        old, new = self._old_release, NEW_RELEASE
        with start_load(self._cluster, rate=300, allow_failures=True) as load:
            self._run_phase([old, old, old], wiped_index=0)
            # The wiped node has only peers of the other release.
            self._run_phase([old, new, old], wiped_index=1)
            assert self._cluster.run_admin("upgrade", "finalize", index=1, check=False).returncode != 0
            self._run_phase([new, new, old], wiped_index=2)
            self._run_phase([old, old, old], wiped_index=1)
            self._run_phase([new, new, new], wiped_index=0)
            self._run_phase([old, old, old], wiped_index=2)
            self._run_phase([new, new, new], wiped_index=1)
            self._activate_new_format()
            self._run_phase([new, new, new], wiped_index=2)
            load.finish_load()
        self._cluster.verify_replicas()
        self._cluster.stop()
        for node in self._cluster.nodes:
            names = [store["name"] for store in inspect_directory(node.data_directory)["stores"]]
            assert {name[-3:] for name in names} == {
                f"-f{min(self._initial_format, NEWEST_STORE_FORMAT)}",
                f"-f{NEWEST_STORE_FORMAT}",
            }

    def _activate_new_format(self) -> None:
        finalize_upgrade(self._cluster)
        self._active_format = NEW_FORMAT

    def _run_phase(self, releases: list[str], wiped_index: int) -> None:
        cluster, workload = self._cluster, self._workload
        for index in INDEXES:
            if releases[index] != self._releases[index]:
                replace_binary(cluster, index, self._binaries[releases[index]])
                check_logs(cluster)
        self._releases = releases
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
