"""This release runs only in a cluster of OLD_FORMAT or later, whichever format a node's directory has."""

import shutil
import time

import pytest

from support.cluster import BINARY, LocalCluster, run_tidemark
from support.file_damage import assert_disks_kept
from support.recovery import check_all_nodes, write_sample_rows
from support.releases import (
    NEW_FORMAT,
    NEW_RELEASE,
    OLD_FORMAT,
    PREVIOUS_RELEASE,
    check_logs,
    check_old_format_is_refused,
    finalize_upgrade,
    read_active_format,
    start_old_cluster,
    upgrade_from_old_format,
    upgrade_to_old_format,
)
from support.rolls import run_roll
from support.waiting import wait_until

# Peers learn a node's log position from its statuses, which it sends twice a second.
MARK_EXCHANGE_SECONDS = 2


@pytest.mark.parametrize("initial_format", range(1, OLD_FORMAT))
def test_cluster_in_old_format_is_refused_until_previous_release_has_finalized_it(
    new_cluster: LocalCluster, initial_format: int
) -> None:
    cluster = new_cluster
    start_old_cluster(cluster, initial_format)
    writer = write_sample_rows(cluster)
    report = run_roll(cluster, NEW_RELEASE, command="false")
    assert report["batches"] == []
    assert f"roll it to release {PREVIOUS_RELEASE} and finalize it" in report["stop_reason"]

    check_old_format_is_refused(cluster, 0)
    cluster.wipe_disk(0)
    check_old_format_is_refused(cluster, 0)
    assert not cluster.nodes[0].data_directory.exists()
    cluster.restart_nodes(0)
    cluster.verify_replicas()
    cluster.kill_nodes(0, 1, 2)
    check_old_format_is_refused(cluster, 1)

    cluster.restart_nodes(0, 1, 2)
    upgrade_from_old_format(cluster)
    check_all_nodes(cluster, writer)
    check_logs(cluster)


@pytest.mark.parametrize(
    ("initial_format", "active_format"), [(1, OLD_FORMAT), (2, NEW_FORMAT), (3, NEW_FORMAT), (4, OLD_FORMAT)]
)
def test_directory_that_missed_the_finalization_catches_up(
    new_cluster: LocalCluster, initial_format: int, active_format: int
) -> None:
    cluster = new_cluster
    start_old_cluster(cluster, initial_format)
    writer = write_sample_rows(cluster)
    cluster.kill_nodes(2)
    upgrade_to_old_format(cluster, 2)
    if active_format == NEW_FORMAT:
        cluster.restart_nodes(0, 1, binary=BINARY)
        finalize_upgrade(cluster, "--down-node", 3)
    writer.write_rows(cluster.connect_node(0), 20)
    assert read_active_format(cluster, 2) == initial_format

    cluster.restart_nodes(2, binary=BINARY)
    check_all_nodes(cluster, writer)
    assert read_active_format(cluster, 2) == active_format
    assert_disks_kept(cluster)
    check_logs(cluster)


def test_directory_that_missed_the_finalization_during_a_disk_renewal_is_kept(new_cluster: LocalCluster) -> None:
    """K48: before format 3, release 0.5 gives the log of an old copy a new disk id, and marks its manifest."""
    cluster, saved_directory = new_cluster, new_cluster.directory / "saved"
    start_old_cluster(cluster, initial_format=2)
    directory = cluster.nodes[1].data_directory
    cluster.kill_nodes(1)
    cluster.copy_disk(1, saved_directory)
    cluster.restart_nodes(1)
    writer = write_sample_rows(cluster)
    time.sleep(MARK_EXCHANGE_SECONDS)
    cluster.partition_nodes(2)
    cluster.restore_disk(1, saved_directory)
    cluster.restart_nodes(1, wait=False)
    wait_until(lambda: "outdated" in cluster.fetch_admin_page("/v1/node", 1), "node 1 is outdated", 60, (OSError,))
    cluster.kill_nodes(1)
    assert "disk_renewal" in (directory / "manifest.json").read_text()
    # A crash between the renewal of the log and the next stamps leaves the previous disk id in them.
    for stamp_file in saved_directory.glob("*/stamp"):
        shutil.copyfile(stamp_file, directory / stamp_file.parent.name / "stamp")
    cluster.heal_partitions()
    upgrade_to_old_format(cluster, 1)

    cluster.restart_nodes(1, binary=BINARY)
    check_all_nodes(cluster, writer)
    assert_disks_kept(cluster)


def test_new_cluster_cannot_have_an_old_format(new_cluster: LocalCluster) -> None:
    flags = ["--cql-port", new_cluster.cql_port, f"--set=cluster.initial_format={OLD_FORMAT - 1}"]
    result = run_tidemark("local", "start", "--dir", new_cluster.directory, *flags, check=False)
    assert result.returncode == 1
    assert f"but a new cluster needs {OLD_FORMAT} to {NEW_FORMAT}" in result.stderr
