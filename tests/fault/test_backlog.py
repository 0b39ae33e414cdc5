"""Catch-up from backlogs. Nodes 0, 1 and 2 are the three replicas of every shard."""

from pathlib import Path

import pytest

from support.cluster import LocalCluster
from support.row_writer import RowWriter
from support.waiting import wait_until

# Larger than a block, so that every entry of a backlog is in a scratch file.
VALUE_BYTES = 70_000


def list_scratch_files(cluster: LocalCluster, index: int) -> list[Path]:
    return list(cluster.nodes[index].data_directory.glob("log/segment-scratch-*"))


def sum_scratch_bytes(cluster: LocalCluster, index: int) -> int:
    return sum(path.stat().st_size for path in list_scratch_files(cluster, index))


@pytest.mark.parametrize("damages_files", [False, True])
def test_replica_with_another_loop_count_catches_up(cluster: LocalCluster, damages_files: bool) -> None:
    sessions = [cluster.connect_node(index) for index in (0, 1)]
    writer = RowWriter(sessions[0], value_bytes=VALUE_BYTES)
    cluster.kill_nodes(2)
    for session in sessions:
        writer.write_rows(session, 150)
    wait_until(lambda: all(sum_scratch_bytes(cluster, index) > 200 * VALUE_BYTES for index in (0, 1)), "backlogs exist")
    if damages_files:
        for path in list_scratch_files(cluster, 0) + list_scratch_files(cluster, 1):
            path.write_bytes(b"")

    config_file = cluster.nodes[2].config_file
    assert "loop_count = 2" in config_file.read_text()
    config_file.write_text(config_file.read_text().replace("loop_count = 2", "loop_count = 3"))
    cluster.restart_nodes(2)
    assert "loop_count=3" in cluster.nodes[2].log_file.read_text()
    cluster.verify_replicas()
    writer.check_rows(cluster, 2)
    wait_until(lambda: not any(list_scratch_files(cluster, index) for index in range(3)), "the backlogs are removed")
    logs = "".join(node.log_file.read_text() for node in cluster.nodes)
    assert ("discarding a backlog" in logs) == damages_files
