"""I/O errors and bad blocks in table files cost no disk and no row, also on all three replicas at once."""

import json
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import LocalCluster
from support.faulty_disk import FaultyDisk
from support.file_damage import (
    TABLE_FILES,
    VALUE_BYTES,
    assert_disks_kept,
    find_rows,
    flip_byte,
    list_unreadable_keys,
    read_metric,
    wait_until_repaired,
)
from support.load_generator import start_load
from support.row_writer import KEYSPACE, RowWriter, make_value
from support.waiting import wait_until

# Several blocks for each shard, because background scans keep the first one in the block cache.
ROW_COUNT = 1500
# Three checkpoint intervals. A restart replays the rows after the last flushed checkpoint, which would repair them.
CHECKPOINT_DELAY_SECONDS = 1.5


def write_table_files(cluster: LocalCluster) -> tuple[RowWriter, list[int]]:
    """Also returns the keys in the order of the table files."""
    session = cluster.connect_node(0)
    writer = RowWriter(session, value_bytes=VALUE_BYTES)
    writer.write_rows_concurrently(session, ROW_COUNT)
    cluster.verify_replicas()
    time.sleep(CHECKPOINT_DELAY_SECONDS)
    for node in cluster.nodes:
        cluster.run_admin("compact", index=node.index)
    directory = cluster.nodes[0].data_directory
    contents = max(directory.glob(TABLE_FILES), key=lambda path: path.stat().st_size).read_bytes()
    return writer, sorted(
        writer.acknowledged_keys, key=lambda key: contents.index(make_value(key, VALUE_BYTES)[100:120])
    )


def locate_row(cluster: LocalCluster, index: int, key: int) -> tuple[Path, int]:
    return find_rows(cluster.nodes[index].data_directory, TABLE_FILES, key)[-1]


@pytest.mark.parametrize("read_count", [1, 20])
def test_read_errors_on_all_nodes_discard_nothing(cluster: LocalCluster, read_count: int) -> None:
    disks = [FaultyDisk(cluster, node.index) for node in cluster.nodes]
    for disk in disks:
        disk.restart_node()
    writer, keys = write_table_files(cluster)
    for index, disk in enumerate(disks):
        disk.fail_reads(".sst", read_count)
        assert list_unreadable_keys(cluster, index, keys[index::5]) == []
        assert disk.have_reads_failed()

    assert_disks_kept(cluster)
    cluster.verify_replicas()
    for node in cluster.nodes:
        writer.check_rows(cluster, node.index)
        assert "a table file is damaged" not in node.log_file.read_text()


def test_different_damage_on_each_replica_is_repaired_under_load(cluster: LocalCluster) -> None:
    disk = FaultyDisk(cluster, 2)
    writer, keys = write_table_files(cluster)
    disk.add_bad_block(*locate_row(cluster, 2, keys[80]))
    disk.restart_node()
    with start_load(cluster, large_records=1) as load:
        for position in range(10, 1400, 110):
            flip_byte(*locate_row(cluster, 0, keys[position]))
            flip_byte(*locate_row(cluster, 1, keys[position + 30]))
        flip_byte(*locate_row(cluster, 1, keys[10]))
        for node in cluster.nodes:
            assert list_unreadable_keys(cluster, node.index, keys) == []
        wait_until_repaired(cluster, 0, 1, 2)
        load.finish_load()

    assert_disks_kept(cluster)
    cluster.verify_replicas()
    for node in cluster.nodes:
        assert "repaired damaged ranges" in node.log_file.read_text()
        writer.check_rows(cluster, node.index)


def flip_first_block(path: Path) -> None:
    flip_byte(path, 20)


def truncate_file(path: Path) -> None:
    with path.open("r+b") as file:
        file.truncate(path.stat().st_size // 2)


@pytest.mark.parametrize("damage_file", [flip_first_block, truncate_file, Path.unlink], ids=lambda f: f.__name__)
def test_repair_of_damage_found_at_start_survives_a_crash(
    cluster: LocalCluster, damage_file: Callable[[Path], None]
) -> None:
    writer, keys = write_table_files(cluster)
    disk = FaultyDisk(cluster, 0)
    cluster.kill_nodes(0)
    damage_file(locate_row(cluster, 0, keys[0])[0])
    cluster.partition_nodes(0)
    disk.restart_node(wait=False)
    wait_until(lambda: read_metric(cluster, 0, "damaged_ranges"), "the damage is found", ignored_errors=(OSError,))
    disk.crash_after(12)
    cluster.heal_partitions()
    wait_until(lambda: cluster.read_status()[0].state == "stopped", "the node crashes")
    disk.cut_power()
    disk.restart_node()

    assert list_unreadable_keys(cluster, 0, keys) == []
    wait_until_repaired(cluster, 0)
    assert_disks_kept(cluster)
    cluster.verify_replicas()
    writer.check_rows(cluster, 0)


def test_node_reopens_its_store_after_a_file_is_truncated_in_use(cluster: LocalCluster) -> None:
    writer, keys = write_table_files(cluster)
    truncate_file(locate_row(cluster, 0, keys[0])[0])
    writer.check_rows(cluster, 0)
    wait_until_repaired(cluster, 0)
    assert_disks_kept(cluster)
    cluster.verify_replicas()


def test_same_damage_on_two_replicas_is_repaired_after_a_crash_of_all_nodes(cluster: LocalCluster) -> None:
    writer, keys = write_table_files(cluster)
    writer.write_rows_concurrently(cluster.connect_node(0), 500)
    cluster.kill_nodes(0, 1, 2)
    for index in (1, 2):
        for key in keys[::50]:
            flip_byte(*locate_row(cluster, index, key))
    cluster.restart_nodes(0, 1, 2)

    wait_until_repaired(cluster, 1, 2)
    assert_disks_kept(cluster)
    cluster.verify_replicas()
    writer.check_rows(cluster, 1)


def list_lost_ranges(cluster: LocalCluster) -> list[object]:
    return json.loads(cluster.run_admin("repair", "--json", check=False).stdout)["lost_ranges"]


def test_row_without_an_intact_copy_is_refused_until_the_operator_accepts_its_loss(cluster: LocalCluster) -> None:
    _, keys = write_table_files(cluster)
    cluster.kill_nodes(0, 1, 2)
    for node in cluster.nodes:
        # Some of these blocks span the start of a shard, with its drop fences.
        for key in keys[100::50]:
            flip_byte(*locate_row(cluster, node.index, key))
    cluster.restart_nodes(0, 1, 2)
    assert keys[100] in list_unreadable_keys(cluster, 0, [keys[0], keys[100]])
    for node in cluster.nodes:
        cluster.run_admin("compact", index=node.index)
    wait_until(lambda: list_lost_ranges(cluster), "the node reports the loss")
    assert list_unreadable_keys(cluster, 0, [*keys[:70], keys[100], *keys[120:130]]) == [keys[100]]

    cluster.run_admin("repair", "--accept-loss")
    wait_until_repaired(cluster, 0, 1, 2)
    cluster.verify_replicas()
    remaining_keys = {row.key for row in cluster.connect_node(1).execute(f"SELECT key FROM {KEYSPACE}.rows")}
    nearby_keys = {key for index in range(100, ROW_COUNT, 50) for key in keys[index - 3 : index + 4]}
    assert keys[100] in set(keys) - remaining_keys <= nearby_keys


def test_one_row_without_an_intact_copy_leaves_its_neighbors_readable(cluster: LocalCluster) -> None:
    _, keys = write_table_files(cluster)
    cluster.kill_nodes(0, 1, 2)
    for node in cluster.nodes:
        flip_byte(*locate_row(cluster, node.index, keys[100]))
    cluster.restart_nodes(0, 1, 2)
    assert keys[100] in list_unreadable_keys(cluster, 0, [keys[0], keys[100]])
    wait_until(lambda: list_lost_ranges(cluster), "the node reports the loss")
    assert list_unreadable_keys(cluster, 0, [*keys[:90], keys[100], *keys[110:]]) == [keys[100]]

    cluster.run_admin("repair", "--accept-loss")
    wait_until_repaired(cluster, 0, 1, 2)
    cluster.verify_replicas()
    remaining_keys = {row.key for row in cluster.connect_node(1).execute(f"SELECT key FROM {KEYSPACE}.rows")}
    assert keys[100] in set(keys) - remaining_keys <= set(keys[97:104])
