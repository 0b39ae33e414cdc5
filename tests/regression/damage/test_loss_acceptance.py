"""What `tidemark repair --accept-loss` may give up (P12.3, P12.6)."""

import json
import time
from pathlib import Path

import pytest

from support.archives import create_keyspace
from support.backups import run_transfer, start_admin_command
from support.cluster import LocalCluster
from support.faulty_disk import FaultyDisk
from support.file_damage import (
    TABLE_FILES,
    VALUE_BYTES,
    find_rows,
    flip_byte,
    read_metric,
    wait_until_repaired,
)
from support.promises import check_promise
from support.recovery_accidents import poll_result
from support.row_writer import KEYSPACE, RowWriter, make_value
from support.waiting import wait_until

ROW_COUNT = 1500
NODE_INDEXES = (0, 1, 2)


def write_compacted_rows(cluster: LocalCluster) -> list[int]:
    session = cluster.connect_node(0)
    writer = RowWriter(session, value_bytes=VALUE_BYTES)
    writer.write_rows_concurrently(session, ROW_COUNT)
    cluster.verify_replicas()
    for index in NODE_INDEXES:
        cluster.run_admin("compact", index=index)
    return sorted(writer.acknowledged_keys)


def wait_for_damage(cluster: LocalCluster, index: int) -> None:
    def has_damage() -> bool:
        cluster.run_admin("compact", index=index, check=False)
        return "a table file is damaged" in cluster.nodes[index].log_file.read_text()

    wait_until(has_damage, f"node {index} has found the damage", 120)


def wait_for_loss_or_repair(cluster: LocalCluster) -> bool:
    """Returns whether node 0 reports a range without an intact copy."""

    def read_outcome() -> list[bool]:
        reply = json.loads(cluster.run_admin("repair", "--json", check=False).stdout)
        return [bool(reply["lost_ranges"])] if reply["lost_ranges"] or not int(reply["damaged_range_count"]) else []

    return wait_until(read_outcome, "node 0 reports a loss or no damage", 120)[0]


def test_acceptance_ends_with_its_command(cluster: LocalCluster) -> None:
    keys = write_compacted_rows(cluster)
    cluster.kill_nodes(1, 2)
    for node in cluster.nodes:
        flip_byte(*find_rows(node.data_directory, TABLE_FILES, keys[0])[-1])
    wait_for_damage(cluster, 0)
    with start_admin_command(cluster, "repair", "--accept-loss"):
        wait_until(lambda: "/v1/node/repair" in cluster.nodes[0].log_file.read_text(), "node 0 has the request")
    time.sleep(5)  # An interrupted command's acceptance lasts for 2 s.
    assert read_metric(cluster, 0, "damaged_ranges") > 0
    cluster.restart_nodes(1, 2)
    check_promise(wait_for_loss_or_repair(cluster), True, "P12.6: the loss that is found later awaits the operator")


def lose_block_on_all_nodes(cluster: LocalCluster) -> tuple[list[int], list[FaultyDisk]]:
    keys = write_compacted_rows(cluster)
    cluster.kill_nodes(*NODE_INDEXES)
    disks = [FaultyDisk(cluster, index) for index in NODE_INDEXES]
    for node, disk in zip(cluster.nodes, disks, strict=True):
        disk.add_bad_block(*find_rows(node.data_directory, TABLE_FILES, keys[0])[-1])
        disk.restart_node(wait=False)
    for index in NODE_INDEXES:
        wait_for_damage(cluster, index)
    cluster.wait_until_serving()
    assert wait_for_loss_or_repair(cluster)
    return keys, disks


def accept_loss(cluster: LocalCluster, keys: list[int]) -> list[int]:
    """Runs the command on node 0, and returns those of `keys` that are lost afterwards."""
    cluster.run_admin("repair", "--accept-loss")
    wait_until_repaired(cluster, *NODE_INDEXES)
    cluster.verify_replicas()
    values = dict(list(cluster.connect_node(0).execute(f"SELECT key, value FROM {KEYSPACE}.rows")))
    return [key for key in keys if values.get(key) != make_value(key, VALUE_BYTES)]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_block_that_becomes_readable_again_loses_no_row(cluster: LocalCluster, is_restarted: bool) -> None:
    keys, disks = lose_block_on_all_nodes(cluster)

    cluster.run_admin("compact", index=1)
    if is_restarted:
        cluster.restart_nodes(1)  # Without the fault.
    else:
        disks[1].end_read_faults()
    is_restored = poll_result(lambda: "readable again" in cluster.nodes[1].log_file.read_text(), True, 30)
    lost_keys = accept_loss(cluster, keys)
    check_promise((lost_keys, is_restored), ([], True), "P12.3: the lost keys, and whether node 1 logged the read")


def test_acceptance_keeps_block_that_has_just_become_readable_on_peer(cluster: LocalCluster) -> None:
    keys, disks = lose_block_on_all_nodes(cluster)
    disks[1].end_read_faults()
    check_promise(accept_loss(cluster, keys), [], "P12.1: the lost keys")


def test_lost_history_is_a_gap_of_the_archive(cluster: LocalCluster, tmp_path: Path) -> None:
    """L12. The history's copy of a row precedes the row in its file."""
    create_keyspace(cluster.connect_node(0), KEYSPACE)
    run_transfer(cluster, "archive", tmp_path / "archive", "--once")
    keys = write_compacted_rows(cluster)
    cluster.kill_nodes(*NODE_INDEXES)
    for node in cluster.nodes:
        for path, offset in find_rows(node.data_directory, TABLE_FILES, keys[0]):
            flip_byte(path, offset)
    cluster.restart_nodes(*NODE_INDEXES, wait=False)
    for index in NODE_INDEXES:
        wait_for_damage(cluster, index)
    cluster.wait_until_serving()
    assert wait_for_loss_or_repair(cluster)
    accept_loss(cluster, keys)
    with start_admin_command(cluster, "archive", "--dir", tmp_path / "archive") as archiver:
        assert archiver.stdout
        first_line = next(line for line in archiver.stdout if line.startswith(("warning", "Archived")))
    assert "because `repair --accept-loss`" in first_line
