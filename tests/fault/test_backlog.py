"""Catch-up from backlogs. Nodes 0, 1 and 2 are the three replicas of every shard."""

import pytest

from support.backlogs import build_backlogs, list_scratch_files
from support.cluster import LocalCluster
from support.waiting import wait_until


@pytest.mark.parametrize("damages_files", [False, True])
def test_replica_with_another_loop_count_catches_up(cluster: LocalCluster, damages_files: bool) -> None:
    writer = build_backlogs(cluster)
    if damages_files:
        for path in list_scratch_files(cluster, 0, 1):
            path.write_bytes(b"")

    config_file = cluster.nodes[2].config_file
    config_file.write_text(config_file.read_text().replace("loop_count = 2", "loop_count = 3"))
    cluster.restart_nodes(2)
    assert "loop_count=3" in cluster.nodes[2].log_file.read_text()
    cluster.verify_replicas()
    writer.check_rows(cluster, 2)
    wait_until(lambda: not list_scratch_files(cluster, 0, 1, 2), "the backlogs are removed")
    logs = "".join(node.log_file.read_text() for node in cluster.nodes)
    assert ("discarding a backlog" in logs) == damages_files
