"""The previous release would answer from damaged ranges, and discards a disk with a damaged log record."""

import pytest

from support.cluster import BINARY, LocalCluster
from support.file_damage import (
    LOG_SEGMENTS,
    TABLE_FILES,
    VALUE_BYTES,
    assert_disks_kept,
    find_rows,
    flip_byte,
    read_metric,
    wait_until_repaired,
)
from support.releases import get_old_binary, start_unfinalized_cluster
from support.row_writer import RowWriter
from support.waiting import wait_until


def is_rollback_offered(cluster: LocalCluster) -> bool:
    return "Rollback: possible" in cluster.run_admin("upgrade", "status").stdout


def test_rollback_is_offered_only_once_damaged_log_records_are_released(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_unfinalized_cluster(cluster)
    session = cluster.connect_node(1)
    writer = RowWriter(session, value_bytes=VALUE_BYTES)
    writer.write_rows(session, 20)
    cluster.verify_replicas()
    cluster.kill_nodes(0)
    flip_byte(*find_rows(cluster.nodes[0].data_directory, LOG_SEGMENTS, 10)[0])
    cluster.restart_nodes(0, binary=BINARY)
    wait_until(lambda: is_rollback_offered(cluster), "a rollback is offered", 120)
    cluster.restart_nodes(0, binary=get_old_binary())
    writer.check_rows(cluster, 0)
    assert_disks_kept(cluster)


def test_previous_release_starts_only_after_the_repair(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_unfinalized_cluster(cluster)
    session = cluster.connect_node(1)
    writer = RowWriter(session, value_bytes=VALUE_BYTES)
    writer.write_rows_concurrently(session, 1000)
    cluster.verify_replicas()
    cluster.run_admin("compact")
    cluster.partition_nodes(0)
    for key in range(0, 1000, 100):
        flip_byte(*find_rows(cluster.nodes[0].data_directory, TABLE_FILES, key)[-1])

    def find_damage() -> float:
        cluster.run_admin("compact", check=False)
        return read_metric(cluster, 0, "damaged_ranges")

    wait_until(find_damage, "the damage is found")
    assert "Rollback: not possible: node 1 must first repair" in cluster.run_admin("upgrade", "status").stdout
    roll = cluster.run_admin("upgrade", "roll", "--release", "0.3", "--command", "false", check=False)
    assert roll.returncode != 0 and "cannot roll back to release 0.3: node 1" in roll.stderr
    with pytest.raises(RuntimeError):
        cluster.restart_nodes(0, binary=get_old_binary())
    assert "repair-needs-release-0.4" in cluster.nodes[0].log_file.read_text().splitlines()[-1]

    cluster.heal_partitions()
    cluster.restart_nodes(0, binary=BINARY)
    wait_until_repaired(cluster, 0)
    assert is_rollback_offered(cluster)
    cluster.restart_nodes(0, binary=get_old_binary())
    writer.check_rows(cluster, 0)
    cluster.verify_replicas()
    assert_disks_kept(cluster)
