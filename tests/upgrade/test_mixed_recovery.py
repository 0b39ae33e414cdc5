"""`tidemark recover` in a cluster that is halfway through an upgrade."""

from pathlib import Path

import pytest

from support.cluster import BINARY, LocalCluster, run_tidemark
from support.faulty_disk import FaultyDisk
from support.recovery import check_all_nodes, run_recover, wait_for_reason, write_sample_rows
from support.releases import NEW_RELEASE, get_old_binary, read_upgrade_status, start_old_cluster
from support.row_writer import REQUEST_ERRORS, RowWriter
from support.waiting import wait_until


def start_mixed_cluster(cluster: LocalCluster, upgraded_indexes: tuple[int, ...], node_count: int = 3) -> RowWriter:
    start_old_cluster(cluster, node_count=node_count)
    cluster.restart_nodes(*upgraded_indexes, binary=BINARY)
    return write_sample_rows(cluster)


def write_more_rows(cluster: LocalCluster, writer: RowWriter) -> None:
    writer.write_rows(wait_until(lambda: cluster.connect_node(0), "node 0 accepts clients", 60, REQUEST_ERRORS), 20)


def check_rollback(cluster: LocalCluster, writer: RowWriter) -> None:
    check_all_nodes(cluster, writer)
    cluster.close_sessions()
    cluster.restart_nodes(*(node.index for node in cluster.nodes), binary=get_old_binary())
    write_more_rows(cluster, writer)
    check_all_nodes(cluster, writer)


@pytest.mark.parametrize(
    ("node_count", "upgraded_indexes", "does_empty_node_run"),
    [(3, (0,), True), (3, (0, 1), True), (3, (0, 1), False), (3, (0, 2), False), (7, (0, 1, 2), True)],
)
def test_lost_disk_and_power_loss_of_a_peer_lose_no_write(
    new_cluster: LocalCluster,
    tmp_path: Path,
    node_count: int,
    upgraded_indexes: tuple[int, ...],
    does_empty_node_run: bool,
) -> None:
    cluster = new_cluster
    writer = start_mixed_cluster(cluster, upgraded_indexes, node_count)
    assert "Nothing needs recovery" in cluster.run_admin("recover", index=1).stdout
    disk = FaultyDisk(cluster, 0)
    disk.restart_node()
    cluster.kill_nodes(1)
    write_more_rows(cluster, writer)  # Of the surviving disks, only that of node 0 holds these rows.
    disk.cut_power()
    cluster.wipe_disk(2)
    cluster.copy_disk(0, tmp_path / "copy")  # A new inode invalidates the boot record, as a reboot does.
    cluster.restore_disk(0, tmp_path / "copy")
    cluster.restart_nodes(0, 1, *([2] if does_empty_node_run else []), wait=False)
    wait_for_reason(cluster, 0, "wait for node 3; if one is lost, see `tidemark recover`")

    old_indexes = [node.index for node in cluster.read_status() if node.pid and node.index not in upgraded_indexes]
    if old_indexes:
        result = cluster.run_admin("recover", "--yes", check=False)
        assert result.returncode == 1 and f"on release {NEW_RELEASE}" in result.stdout
        cluster.restart_nodes(*old_indexes, binary=BINARY, wait=False)
    report = run_recover(cluster, "--yes")
    assert report["is_applied"] and all("lose no write" in problem["summary"] for problem in report["problems"])
    writer.check_rows(cluster, 1)
    write_more_rows(cluster, writer)
    if not does_empty_node_run:
        cluster.restart_nodes(2)
    check_rollback(cluster, writer)


def test_single_copy_on_the_old_release_continues_after_the_named_restarts(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    writer = start_mixed_cluster(cluster, (1, 2))
    cluster.wipe_disk(1)
    cluster.wipe_disk(2)
    cluster.restart_nodes(1, 2, wait=False)
    wait_for_reason(cluster, 1, "see `tidemark recover`")
    for flags in ([], ["--remove-absent-nodes"]):
        result = cluster.run_admin("recover", "--yes", *flags, check=False)
        assert result.returncode == 1 and f"Restart nodes 1 on release {NEW_RELEASE}" in result.stdout

    cluster.restart_nodes(0, binary=BINARY, wait=False)
    result = run_tidemark(
        "recover", "--yes", "--admin", cluster.nodes[0].admin_url, binary=get_old_binary(), check=False
    )
    assert result.returncode == 1 and read_upgrade_status(cluster)["is_rollback_possible"], result
    run_recover(cluster, "--yes")
    check_all_nodes(cluster, writer)
    assert not read_upgrade_status(cluster)["is_rollback_possible"]
