"""Damage to any one of a node's small files costs neither its start nor its data."""

import re
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import BINARY, LocalCluster
from support.faulty_disk import FaultyDisk
from support.file_damage import assert_disks_kept, flip_byte
from support.recovery import check_all_nodes, wait_for_reason, write_sample_rows
from support.releases import NEW_FORMAT, OLD_FORMAT, get_old_binary, read_active_format, start_old_cluster
from support.row_writer import RowWriter
from support.small_files import SMALL_FILE_PATTERNS
from support.waiting import wait_until


def flip_bit(_disk: FaultyDisk, path: Path) -> None:
    flip_byte(path, len(path.read_bytes().rstrip(b"\0")) // 2)


def truncate_file(_disk: FaultyDisk, path: Path) -> None:
    path.write_bytes(path.read_bytes()[:2])


def delete_file(_disk: FaultyDisk, path: Path) -> None:
    path.unlink()


def add_bad_block(disk: FaultyDisk, path: Path) -> None:
    disk.add_bad_block(path, 0)


def write_flushed_rows(cluster: LocalCluster) -> RowWriter:
    writer = write_sample_rows(cluster)
    for node in cluster.nodes:
        cluster.run_admin("compact", index=node.index)
    return writer


def count_removed_replicas(cluster: LocalCluster) -> int:
    return cluster.nodes[0].log_file.read_text().count("removing")


@pytest.mark.parametrize("damage_file", [flip_bit, truncate_file, delete_file, add_bad_block], ids=lambda f: f.__name__)
def test_node_keeps_its_data(cluster: LocalCluster, damage_file: Callable[[FaultyDisk, Path], None]) -> None:
    writer = write_flushed_rows(cluster)
    disks = [FaultyDisk(cluster, node.index) for node in cluster.nodes]
    # A part without a stamp is not damaged: it is what a copy from release 0.3 looks like.
    patterns = [name for name in SMALL_FILE_PATTERNS if damage_file != delete_file or not name.endswith("stamp")]
    while patterns:
        cluster.kill_nodes(0, 1, 2)
        for node in cluster.nodes[: len(patterns)]:
            damage_file(disks[node.index], max(node.data_directory.glob(patterns.pop())))
        for disk in disks:
            disk.restart_node(wait=False)
        cluster.wait_until_serving()
    for node in cluster.nodes:
        assert not re.search("will be moved to|removing|^error", node.log_file.read_text(), re.MULTILINE)
        assert read_active_format(cluster, node.index) == NEW_FORMAT
    check_all_nodes(cluster, writer)


def test_short_read_before_transient_error_is_not_taken_for_damage(cluster: LocalCluster) -> None:
    """K1163."""
    page_bytes = 4096
    node = cluster.nodes[0]
    write_sample_rows(cluster)

    def extend_manifest() -> bool:
        cluster.run_admin("compact", index=0)
        return max(node.data_directory.glob("rows/MANIFEST-*")).stat().st_size > page_bytes

    wait_until(extend_manifest, "the MANIFEST has two pages")
    cluster.kill_nodes(0)
    disk = FaultyDisk(cluster, 0)
    disk.add_bad_block(max(node.data_directory.glob("rows/MANIFEST-*")), page_bytes, is_transient=True)
    disk.restart_node()
    assert not disk.has_bad_block()
    assert "is damaged" not in node.log_file.read_text()


@pytest.mark.parametrize("sequence", [1, 10**9])
def test_node_keeps_its_data_after_a_change_of_the_flushed_sequence(cluster: LocalCluster, sequence: int) -> None:
    writer = write_flushed_rows(cluster)
    cluster.kill_nodes(0)
    (cluster.nodes[0].data_directory / "rows/FLUSHED").write_text(f"+{sequence}\n")
    cluster.restart_nodes(0)
    assert "will be moved to" not in cluster.nodes[0].log_file.read_text()
    check_all_nodes(cluster, writer)


def test_manifests_of_all_nodes_are_restored_and_allow_a_rollback(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_old_cluster(cluster)
    writer = write_sample_rows(cluster)
    cluster.kill_nodes(0, 1, 2)
    paths = [node.data_directory / "manifest.json" for node in cluster.nodes]
    manifest = paths[0].read_text()
    paths[0].write_bytes(bytes(len(manifest)))
    paths[1].write_text(manifest.replace(f'"active_format": {OLD_FORMAT}', f'"active_format": {NEW_FORMAT}'))
    paths[2].write_text(manifest.replace("plain_records", "plain_recordr"))
    cluster.restart_nodes(0, 1, 2, binary=BINARY)
    assert [path.read_text() for path in paths] == [manifest] * 3

    cluster.run_admin("compact")
    paths[0].write_text("{")  # While the node runs.
    cluster.restart_nodes(0, 1, 2, binary=get_old_binary())
    assert_disks_kept(cluster)
    check_all_nodes(cluster, writer)


def test_node_without_manifest_and_record_takes_both_from_a_member(cluster: LocalCluster) -> None:
    writer = write_sample_rows(cluster)
    cluster.kill_nodes(0, 1, 2)
    for pattern in ("manifest.json", "state/cluster*"):
        max(cluster.nodes[0].data_directory.glob(pattern)).write_bytes(bytes(100))
    cluster.restart_nodes(0, wait=False)
    wait_for_reason(cluster, 0, "the manifest and the cluster record are damaged")
    cluster.restart_nodes(1, wait=False)
    writer.check_rows(cluster, 0)
    assert read_active_format(cluster, 0) == NEW_FORMAT


def test_node_that_starts_alone_without_its_record_keeps_moved_replicas(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start(node_count=4)
    writer = write_sample_rows(cluster)
    cluster.run_admin("node", "remove", cluster.nodes[3].node_id)
    cluster.kill_nodes(0, 1, 2, 3)
    removed_count = count_removed_replicas(cluster)
    max(cluster.nodes[0].data_directory.glob("state/cluster*")).write_bytes(bytes(100))
    cluster.restart_nodes(0, wait=False)
    wait_for_reason(cluster, 0, "do not vote yet (verifying)")
    cluster.restart_nodes(1, wait=False)
    writer.check_rows(cluster, 0)
    assert count_removed_replicas(cluster) == removed_count


def test_renewed_disk_id_survives_damage(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.kill_nodes(0)
    cluster.copy_disk(0, tmp_path / "copy")
    cluster.restart_nodes(0)
    writer = write_sample_rows(cluster)
    cluster.restore_disk(0, tmp_path / "copy")
    cluster.restart_nodes(0, wait=False)
    path = cluster.nodes[0].data_directory / "state/disk-id"
    wait_until(path.exists, "node 0 renews its disk id")
    check_all_nodes(cluster, writer)
    cluster.kill_nodes(0)
    removed_count = count_removed_replicas(cluster)
    assert removed_count > 0
    flip_byte(path, 0)
    cluster.restart_nodes(0)
    assert count_removed_replicas(cluster) == removed_count
