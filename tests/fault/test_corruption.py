"""A node with a damaged file reports it, never serves or spreads it, and recovers from its peers."""

import json
import os
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import LocalCluster, run_tidemark
from support.file_damage import TABLE_FILES, VALUE_BYTES, assert_disks_kept, find_rows, flip_byte
from support.row_writer import SMALL_MEMORY_MIB, RowWriter
from support.waiting import wait_until

FILLER_BYTES = 500_000
BLOCK_BYTES = 4096


def write_until_flushed(cluster: LocalCluster, key: int) -> None:
    session = cluster.connect_node(0)
    filler = RowWriter(session, "filler", FILLER_BYTES)
    directory = cluster.nodes[0].data_directory

    def is_flushed() -> bool:
        # The mark is written after the flush has been committed, so a later mark covers the file that was found.
        flush_marks = [path.stat().st_mtime for path in directory.glob("rows/FLUSHED")]
        return any(
            path.stat().st_mtime < max(flush_marks, default=0) for path, _ in find_rows(directory, TABLE_FILES, key)
        )

    wait_until(lambda: filler.try_write(session) and is_flushed(), "the row is flushed", 60, (FileNotFoundError,))


def truncate_log_at_record_boundary(directory: Path, key: int) -> None:
    path, offset = find_rows(directory, "log/segment-0*", key)[0]
    os.truncate(path, offset // BLOCK_BYTES * BLOCK_BYTES)


def delete_last_log_segment(directory: Path, _key: int) -> None:
    max(directory.glob("log/segment-0*")).unlink()


def flip_journal_byte(directory: Path, _key: int) -> None:
    flip_byte(min(directory.glob("journal/segment-*")), 40)


def flip_table_file_byte(directory: Path, key: int) -> None:
    for path, offset in find_rows(directory, TABLE_FILES, key):
        flip_byte(path, offset)


def delete_table_file(directory: Path, key: int) -> None:
    for path, _ in find_rows(directory, TABLE_FILES, key):
        path.unlink()


def truncate_row_store_manifest(directory: Path, _key: int) -> None:
    path = directory / "rows" / (directory / "rows/CURRENT").read_text().strip()
    os.truncate(path, path.stat().st_size // 4)


@pytest.mark.parametrize(
    "damage_files", [truncate_log_at_record_boundary, delete_last_log_segment], ids=lambda f: f.__name__
)
def test_node_recovers_after_losing_the_end_of_its_log(
    cluster: LocalCluster, damage_files: Callable[[Path, int], None]
) -> None:
    session = cluster.connect_node(0)
    writer = RowWriter(session, value_bytes=VALUE_BYTES)
    writer.write_rows(session, 100)
    cluster.kill_nodes(0)
    directory = cluster.nodes[0].data_directory
    damage_files(directory, sorted(writer.acknowledged_keys)[-5])

    inspection = run_tidemark("inspect", "--data-directory", directory, "--verify-log", "--json", check=False)
    assert inspection.returncode == 1
    assert "log/segment-" in json.loads(inspection.stdout)["problems"][0]

    cluster.restart_nodes(0, wait=False)
    writer.check_rows(cluster, 0)
    cluster.wait_until_serving()
    cluster.verify_replicas()
    assert "a log segment is truncated or missing" in cluster.nodes[0].log_file.read_text()
    assert_disks_kept(cluster)


@pytest.mark.parametrize(
    "damage_files",
    [flip_journal_byte, flip_table_file_byte, delete_table_file, truncate_row_store_manifest],
    ids=lambda f: f.__name__,
)
def test_node_keeps_its_disk_after_damage_to_flushed_files(
    new_cluster: LocalCluster, damage_files: Callable[[Path, int], None]
) -> None:
    cluster = new_cluster
    cluster.start(memory_mib=SMALL_MEMORY_MIB)
    session = cluster.connect_node(0)
    writer = RowWriter(session, value_bytes=VALUE_BYTES)
    writer.write_rows(session, 100)
    key = min(writer.acknowledged_keys)
    write_until_flushed(cluster, key)
    cluster.kill_nodes(0)
    damage_files(cluster.nodes[0].data_directory, key)

    cluster.restart_nodes(0, wait=False)
    writer.check_rows(cluster, 0)
    cluster.wait_until_serving()
    cluster.verify_replicas()
    assert "is damaged" in cluster.nodes[0].log_file.read_text()
    assert_disks_kept(cluster)


def test_corrupt_snapshot_source_does_not_spread_damage(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start(memory_mib=SMALL_MEMORY_MIB, config={"log_cap_mib": 1})
    session = cluster.connect_node(0)
    writer = RowWriter(session, value_bytes=VALUE_BYTES)
    cluster.kill_nodes(1)
    writer.write_rows(session, 100)
    key = min(writer.acknowledged_keys)
    write_until_flushed(cluster, key)
    directory = cluster.nodes[0].data_directory
    filler = RowWriter(session, "filler", FILLER_BYTES)
    wait_until(lambda: filler.try_write(session) and not find_rows(directory, "log/segment-0*", key), "the log is cut")
    cluster.kill_nodes(0, 2)
    flip_table_file_byte(directory, key)

    # Node 0 is the only source for node 1, which is behind the log cap.
    cluster.restart_nodes(0, 1, wait=False)
    wait_until(lambda: "is damaged" in cluster.nodes[0].log_file.read_text(), "the node reports the damage")
    cluster.restart_nodes(2, wait=False)
    cluster.wait_until_serving()
    cluster.verify_replicas()
    writer.check_rows(cluster, 1)
