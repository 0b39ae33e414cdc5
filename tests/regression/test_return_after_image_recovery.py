"""A node that returns after a recovery from an old disk image undoes nothing (P4.8, RECOVER.2)."""

from pathlib import Path

from support.cluster import LocalCluster
from support.item_table import make_insert, start_item_cluster, try_statement
from support.promises import check_promise, mark_open_bug
from support.recovery_accidents import poll_result, recover_from_lagging_node, stop_lagging_node, write_items
from support.stamped_client import ACKNOWLEDGED

GOSSIP_TIMEOUT_SECONDS = 10


def save_disk_image(cluster: LocalCluster, image_directory: Path) -> None:
    stop_lagging_node(cluster)
    cluster.copy_disk(0, image_directory)
    cluster.restart_nodes(0)


def recover_from_disk_image(cluster: LocalCluster, image_directory: Path) -> None:
    cluster.kill_nodes(*(node.index for node in cluster.read_status() if node.pid is not None))
    cluster.restore_disk(0, image_directory)
    recover_from_lagging_node(cluster)


@mark_open_bug("K220")
def test_returning_node_does_not_lower_active_format(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    start_item_cluster(cluster, config={"cluster.initial_format": 3})
    save_disk_image(cluster, tmp_path / "image")
    cluster.start_spare_nodes(3)  # Each registration raises the record's revision.
    recover_from_disk_image(cluster, tmp_path / "image")
    cluster.run_admin("upgrade", "finalize", "--down-node", cluster.nodes[1].node_id)
    assert cluster.read_cluster_status()["active_format"] == 4
    cluster.restart_nodes(1, wait=False)
    active_format = poll_result(lambda: cluster.read_cluster_status()["active_format"], 3, GOSSIP_TIMEOUT_SECONDS)
    check_promise(active_format, 4, "active format")


@mark_open_bug("K221")
def test_returning_node_does_not_end_recovered_quorums(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    start_item_cluster(cluster)
    save_disk_image(cluster, tmp_path / "image")
    write_items(cluster, 1, range(20), "further")
    cluster.verify_replicas()
    recover_from_disk_image(cluster, tmp_path / "image")
    assert try_statement(cluster, 0, make_insert(1, "recovered"), retry_seconds=30) == ACKNOWLEDGED
    cluster.restart_nodes(1, wait=False)
    poll_result(lambda: cluster.read_cluster_status()["health"], "unavailable", GOSSIP_TIMEOUT_SECONDS)
    check_promise(cluster.read_cluster_status()["unavailable_shard_count"], 0, "shards without a quorum")
