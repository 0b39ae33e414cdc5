"""A restarted replica votes only on evidence that its disk is current (P7), and recovery keeps every copy (P12)."""

import os
import signal
import time
from pathlib import Path

import pytest
from cassandra import ConsistencyLevel
from cassandra.query import SimpleStatement

from support.cluster import REPLICATION, LocalCluster
from support.row_writer import KEYSPACE, REQUEST_ERRORS, RowWriter
from support.rows import read_rows
from support.waiting import wait_until

LIST_TABLES = f"SELECT table_name, id FROM system_schema.tables WHERE keyspace_name = '{KEYSPACE}'"


def wait_for_log_line(cluster: LocalCluster, index: int, text: str) -> None:
    wait_until(lambda: text in cluster.nodes[index].log_file.read_text(), f"node {index} logs {text!r}")


def move_to_new_directory(cluster: LocalCluster, index: int, scratch_directory: Path) -> None:
    """The stopped node keeps all its data, but as after a reboot, its machine no longer recognizes the directory."""
    cluster.copy_disk(index, scratch_directory)
    cluster.restore_disk(index, scratch_directory)


def assert_refuses_requests(cluster: LocalCluster, index: int, *statements: str) -> None:
    for statement in statements:
        with pytest.raises(REQUEST_ERRORS):
            session = cluster.connect_node(index, schema_metadata_enabled=False)
            session.execute(SimpleStatement(statement, consistency_level=ConsistencyLevel.QUORUM))


def test_intact_directories_return_after_two_nodes_ran_on_empty_ones(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    cluster.start(node_count=6)
    session = cluster.connect_node(2)
    writer = RowWriter(session)
    writer.write_rows(session, 500)
    cluster.kill_nodes(0, 1)
    for index in (0, 1):
        cluster.nodes[index].data_directory.rename(tmp_path / f"intact{index}")
    cluster.restart_nodes(0, 1, wait=False)
    # The shards that only one of the two nodes holds are rebuilt on the empty directories.
    time.sleep(8)
    cluster.stop()
    for index in (0, 1):
        cluster.nodes[index].data_directory.rename(tmp_path / f"temporary{index}")
        (tmp_path / f"intact{index}").rename(cluster.nodes[index].data_directory)

    cluster.start()
    cluster.verify_replicas(60)
    for node in cluster.nodes:
        assert not (node.data_directory / "lost").exists()
        writer.check_rows(cluster, node.index)


def test_old_disk_does_not_vote_while_the_only_peer_with_its_mark_is_down(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    cluster.kill_nodes(2)  # Before the copy, so that it learns no later mark.
    cluster.pause_nodes(0)
    cluster.copy_disk(0, tmp_path / "copy")
    cluster.resume_nodes(0)
    session = cluster.connect_node(0)
    writer = RowWriter(session)
    writer.write_rows(session, 100)
    expected_tables = read_rows(session, LIST_TABLES)
    cluster.close_sessions()
    cluster.kill_nodes(1)
    cluster.restore_disk(0, tmp_path / "copy")
    cluster.restart_nodes(0, 2, wait=False)
    time.sleep(6)

    assert_refuses_requests(
        cluster,
        2,
        f"CREATE KEYSPACE IF NOT EXISTS {KEYSPACE} WITH replication = {REPLICATION}",
        f"SELECT * FROM {KEYSPACE}.rows WHERE key = 1",
    )
    wait_for_log_line(cluster, 0, f"phase=verifying awaited_node_ids=[{cluster.nodes[1].node_id}]")

    cluster.restart_nodes(1, wait=False)
    cluster.wait_until_serving()
    cluster.verify_replicas(60)
    for index in range(3):
        writer.check_rows(cluster, index)
        assert read_rows(cluster.connect_node(index), LIST_TABLES) == expected_tables


def test_crashed_process_votes_again_while_a_peer_is_down(cluster: LocalCluster) -> None:
    writer = RowWriter(cluster.connect_node(0))
    cluster.kill_nodes(0, 1, 2)
    cluster.restart_nodes(0, 1)
    writer.write_rows(cluster.connect_node(0), 300)
    writer.check_rows(cluster, 1)


def test_shutdown_token_vouches_for_one_boot(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    cluster.start(node_count=6)
    writer = RowWriter(cluster.connect_node(3))
    cluster.kill_nodes(2, 5)
    assert cluster.nodes[0].pid is not None
    os.kill(cluster.nodes[0].pid, signal.SIGTERM)
    wait_until(lambda: cluster.read_status()[0].pid is None, "node 0 has stopped")
    move_to_new_directory(cluster, 0, tmp_path / "copy")
    cluster.restart_nodes(0)
    writer.write_rows(cluster.connect_node(0), 300)
    writer.check_rows(cluster, 1)

    cluster.close_sessions()
    cluster.kill_nodes(1, 4)
    cluster.restore_disk(0, tmp_path / "copy")
    cluster.restart_nodes(0, 2, 5, wait=False)
    time.sleep(6)
    assert_refuses_requests(cluster, 3, f"SELECT count(*) FROM {KEYSPACE}.rows")
    assert cluster.nodes[0].log_file.read_text().count("returned the shutdown token") == 1
