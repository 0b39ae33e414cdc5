"""A node refuses the directory of another node or cluster, and the other nodes keep their data."""

import shutil
from collections.abc import Callable
from functools import partial
from pathlib import Path

from support.cluster import BINARY, LocalCluster
from support.recovery import check_all_nodes, read_refusal, replace_directory, write_sample_rows
from support.releases import read_tree, start_old_cluster, upgrade_to_old_format
from support.row_writer import RowWriter
from support.waiting import wait_until


def found_twice(
    cluster: LocalCluster, foreign_directory: Path, start_cluster: Callable[[LocalCluster], None] = LocalCluster.start
) -> RowWriter:
    """Moves node 0's directory of a first cluster away, and starts a second cluster with the same configuration."""
    start_cluster(cluster)
    write_sample_rows(cluster, 5)
    cluster.stop()
    cluster.nodes[0].data_directory.rename(foreign_directory)
    shutil.rmtree(cluster.directory)
    start_cluster(cluster)
    return write_sample_rows(cluster)


def check_other_nodes_are_unharmed(cluster: LocalCluster, writer: RowWriter) -> None:
    writer.write_rows(cluster.connect_node(1), 5)
    for node in cluster.nodes[1:]:
        writer.check_rows(cluster, node.index)
        assert not (node.data_directory / "lost").exists()


def test_node_refuses_foreign_directories_and_parts_and_changes_no_byte(
    new_cluster: LocalCluster, tmp_path: Path
) -> None:
    cluster = new_cluster
    writer = found_twice(cluster, tmp_path / "foreign")
    directory = cluster.nodes[0].data_directory
    cluster.pause_nodes(1)
    cluster.copy_disk(1, tmp_path / "clone")
    cluster.resume_nodes(1)
    cluster.kill_nodes(0)
    directory.rename(tmp_path / "own")

    cases = [("foreign", "", "belongs to another cluster"), ("clone", "", "belongs to node 2")]
    for part in ("rows", "log", "journal", "state"):
        cases += [("foreign", part, "belong to different clusters"), ("clone", part, "belong to different nodes")]
    for source, part, expected_error in cases:
        replace_directory(tmp_path / "own", directory)
        replace_directory(tmp_path / source / part, directory / part)
        tree = read_tree(directory)
        assert expected_error in read_refusal(cluster, 0)
        assert read_tree(directory) == tree
    for source, _, expected_error in cases[:2]:
        replace_directory(tmp_path / source, directory)
        shutil.rmtree(directory / "state")
        assert expected_error in read_refusal(cluster, 0)
    check_other_nodes_are_unharmed(cluster, writer)

    replace_directory(tmp_path / "own", directory)
    cluster.restart_nodes(0)
    check_all_nodes(cluster, writer)


def test_foreign_directory_is_refused_after_a_founding_member_was_replaced(
    new_cluster: LocalCluster, tmp_path: Path
) -> None:
    cluster = new_cluster
    found_twice(cluster, tmp_path / "foreign")
    _, spare_id = cluster.start_spare_nodes(2)
    cluster.run_admin("node", "replace", cluster.nodes[1].node_id, "--with", spare_id)
    wait_until(lambda: cluster.read_status()[1].state == "stopped", "the replaced node exits")
    cluster.restore_disk(0, tmp_path / "foreign")
    tree = read_tree(cluster.nodes[0].data_directory)
    assert "belongs to another cluster" in read_refusal(cluster, 0)
    assert read_tree(cluster.nodes[0].data_directory) == tree


def test_foreign_node_that_starts_first_exits_when_the_cluster_starts(
    new_cluster: LocalCluster, tmp_path: Path
) -> None:
    cluster = new_cluster
    writer = found_twice(cluster, tmp_path / "foreign")
    cluster.kill_nodes(0, 1, 2)
    cluster.restore_disk(0, tmp_path / "foreign")
    cluster.restart_nodes(0, wait=False)
    cluster.restart_nodes(1, 2)
    wait_until(lambda: cluster.read_status()[0].state == "stopped", "the foreign node exits")
    assert "belongs to another cluster" in cluster.nodes[0].log_file.read_text()
    check_other_nodes_are_unharmed(cluster, writer)


def test_upgraded_cluster_tells_foreign_directory_from_member_that_was_down(
    new_cluster: LocalCluster, tmp_path: Path
) -> None:
    """Clusters that were founded in format 2 with one configuration have the same cluster id."""
    cluster = new_cluster
    writer = found_twice(cluster, tmp_path / "foreign", partial(start_old_cluster, initial_format=2))
    cluster.kill_nodes(0)
    cluster.copy_disk(0, tmp_path / "own")
    # As in a directory of release 0.3, nothing records the founding id.
    for pattern in ("*/*/stamp", "*/state/cluster-record"):
        for path in tmp_path.glob(pattern):
            path.unlink()
    upgrade_to_old_format(cluster, 0)
    cluster.restart_nodes(1, 2, binary=BINARY)

    cluster.restore_disk(0, tmp_path / "foreign")
    assert "belongs to another cluster" in read_refusal(cluster, 0)
    check_other_nodes_are_unharmed(cluster, writer)

    cluster.restore_disk(0, tmp_path / "own")
    cluster.restart_nodes(0, binary=BINARY)
    check_all_nodes(cluster, writer)
