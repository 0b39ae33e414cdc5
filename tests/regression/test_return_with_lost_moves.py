"""K253: a node returns with moves that a recovery has lost (RECOVER.2, P5.2)."""

from pathlib import Path

from support.cluster import LocalCluster
from support.item_table import start_item_cluster
from support.promises import check_promise, mark_open_bug
from support.recovery_accidents import poll_result, recover_from_lagging_node, stop_lagging_node
from support.shard_requests import write_all_shards

GOSSIP_TIMEOUT_SECONDS = 30


@mark_open_bug("K253", is_deterministic=False)
def test_lost_moves_do_not_end_recovered_quorums(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    start_item_cluster(cluster, config={"rebalance.max_moves_per_node": 128})
    stop_lagging_node(cluster)
    cluster.copy_disk(0, tmp_path / "image")
    cluster.restart_nodes(0)
    cluster.run_admin("node", "add", *cluster.start_spare_nodes(1))  # Node 3, in the region of node 0.
    cluster.kill_nodes(0, 1, 2, 3)
    cluster.restore_disk(0, tmp_path / "image")
    recover_from_lagging_node(cluster)
    cluster.start_spare_nodes(1)  # The recovered record supersedes the lost one.
    write_all_shards(cluster, 0, "recovered")

    cluster.restart_nodes(1, wait=False)

    def has_lost_quorums() -> bool:
        return bool(cluster.read_cluster_status()["unavailable_shard_count"] > 0)

    check_promise(poll_result(has_lost_quorums, True, GOSSIP_TIMEOUT_SECONDS), False, "shards have lost their quorum")
