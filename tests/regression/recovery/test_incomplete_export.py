"""Exports of a node that lacks rows (K1622, K1623)."""

from pathlib import Path

import pytest

from support.backups import run_transfer
from support.cluster import LocalCluster, run_tidemark
from support.exports import export_node
from support.item_table import start_item_cluster
from support.promises import check_promise, mark_open_bug
from support.release_clusters import insert_items
from support.waiting import wait_until

SHARD_COUNT = 256


def test_export_and_its_restore_name_the_missing_shards(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster, directory = new_cluster, tmp_path / "export"
    start_item_cluster(cluster, node_count=4)
    # A rebuild needs both peers, so the shards that node 2 shares with node 3 stay empty.
    cluster.kill_nodes(3)
    cluster.wipe_disk(2)
    wait_until(lambda: cluster.read_cluster_status()["healthy_shard_count"] < SHARD_COUNT // 2, "node 2 is down")
    cluster.restart_nodes(2, wait=False)
    wait_until(
        lambda: cluster.read_cluster_status()["healthy_shard_count"] == SHARD_COUNT // 2,
        "the other shards are rebuilt",
        120,
    )
    export_report = export_node(cluster, 2, directory)
    restore_report = run_transfer(cluster, "restore", directory, "--verify-only")
    for report in (export_report, restore_report):
        assert any("LACKS ALL ROWS of 128 shards" in warning for warning in report["warnings"]), report["warnings"]


def remove_boot_records(cluster_id: str) -> None:
    """As a reboot of the cluster's machine does."""
    paths = list(Path("/dev/shm").glob(f"tidemark-boot1-*-{cluster_id}-*"))
    assert paths
    for path in paths:
        path.unlink()


def erase_end_of_log(cluster: LocalCluster) -> None:
    segments = sorted((cluster.nodes[2].data_directory / "log").glob("segment-0*"))
    path = [segment for segment in segments if b"erased-value" in segment.read_bytes()][-1]
    contents = path.read_bytes()
    path.write_bytes(contents[: contents.index(b"erased-value")].ljust(len(contents), b"\0"))


def test_export_reports_erased_end_of_log(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster, row_count = new_cluster, 100
    start_item_cluster(cluster)
    cluster_id = cluster.read_cluster_status()["cluster_id"]
    insert_items(cluster, 2, range(row_count), "erased-value")
    cluster.kill_nodes(2)
    intact_report = export_node(cluster, 2, tmp_path / "intact")
    assert (intact_report["row_count"], intact_report.get("warnings", [])) == (row_count, [])
    erase_end_of_log(cluster)
    warnings = export_node(cluster, 2, tmp_path / "export").get("warnings")
    check_promise("LACKS THE LATEST WRITES" in str(warnings), True, "EXPORT.1: the warning with a boot record")

    cluster.drain_nodes(1)
    wait_until(lambda: cluster.read_status()[1].pid is None, "node 1 exits")
    remove_boot_records(cluster_id)
    warnings = export_node(cluster, 2, tmp_path / "rebooted").get("warnings")
    check_promise("cannot be ruled out" in str(warnings), True, "EXPORT.1: the warning without a boot record")
    check_promise(export_node(cluster, 1, tmp_path / "stopped").get("warnings", []), [], "the warnings after SIGTERM")


@pytest.mark.parametrize("is_rebooted", [False, pytest.param(True, marks=mark_open_bug("K1623"))])
def test_export_after_a_start_reports_erased_end_of_log(
    new_cluster: LocalCluster, tmp_path: Path, is_rebooted: bool
) -> None:
    cluster = new_cluster
    start_item_cluster(cluster)
    cluster_id = cluster.read_cluster_status()["cluster_id"]
    insert_items(cluster, 2, range(100), "erased-value")
    cluster.kill_nodes(0, 1, 2)
    erase_end_of_log(cluster)
    cluster.restart_nodes(2, wait=False)
    wait_until(
        lambda: "lacks records that an earlier" in cluster.nodes[2].log_file.read_text(), "node 2 finds the loss"
    )
    cluster.drain_nodes(2)
    wait_until(lambda: cluster.read_status()[2].pid is None, "node 2 exits")
    if is_rebooted:
        remove_boot_records(cluster_id)
    data_directory = cluster.nodes[2].data_directory
    result = run_tidemark("recover", "--export", tmp_path / "export", "--data-directory", data_directory)
    check_promise("LACKS THE LATEST WRITES" in result.stderr, True, "EXPORT.1: the warning after a start")
