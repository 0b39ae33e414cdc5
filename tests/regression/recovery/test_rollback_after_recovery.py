"""K309 and K366: the previous release continues from a recovery of this one, and merges no fork (RECOVER.3, P4.1)."""

from support.cluster import LocalCluster
from support.promises import check_promise
from support.recovery_accidents import (
    count_items,
    lose_current_copies,
    merge_returning_node,
    recover_cluster,
    stop_lagging_node,
    write_items,
)
from support.release_clusters import start_release_cluster, switch_release
from support.releases import finalize_upgrade, get_old_binary, read_upgrade_status

OLD_RELEASE_INDEX = 5


def test_recovery_that_may_lose_writes_permits_rollback(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_release_cluster(cluster, node_count=6)
    switch_release(cluster, *range(OLD_RELEASE_INDEX))
    stop_lagging_node(cluster)
    write_items(cluster, 1, range(200), "further")
    lose_current_copies(cluster)
    recover_cluster(cluster)

    check_promise(read_upgrade_status(cluster)["is_rollback_possible"], True, "is_rollback_possible")
    running_indexes = [node.index for node in cluster.read_status() if node.pid]
    cluster.restart_nodes(*running_indexes, binary=get_old_binary(), wait=False)
    merge_returning_node(cluster)
    check_promise(count_items(cluster, 0, "further"), 200, "row count")
    switch_release(cluster, *range(len(cluster.nodes)))
    finalize_upgrade(cluster)
